# I15: An export is dropped if the archive recovers, and `status` aborts without certificates

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

A hole stayed although an archive had it, once that archive had recovered. And `lantern status` aborted on a machine with no CA certificates.

## The cause

The export compared positions of two incarnations. The command loaded the system's roots even for `http://`, and panicked if there were none.

## The fix

After a change of incarnation the whole log is exported. The command loads no roots for `http://`, and reports an error otherwise. The third part of this finding, the units' limit on starts, is J2.

## What it cost

Nothing.

## Tests

`an_archive_that_recovers_during_an_export_is_still_exported`, and `status_needs_no_certificates_to_ask_over_http`.

## The independent attack

By reading only, and only the export. Nothing was found.

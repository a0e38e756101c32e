# Q5: One odd name hid a whole vault

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. An empty file whose name had a control character kept an indexer from 13,000 transfers. Y14 is the same bug.

## The cause

The library fails a whole listing on one name that it cannot parse. One hour that failed also ended the try.

## The fix

A folder is listed without the library. A bucket's answer loses such names in our transport, since the library has no option for that, and our own request would have to be signed and paged. An hour that fails no longer stops the others.

## What it cost

A little handling of XML as text.

## Tests

`odd_names_in_a_bucket_hide_nothing`, against a mock, and `a_parcel_among_odd_names_is_read_past_its_damage_and_again_once_it_is_put_right`.

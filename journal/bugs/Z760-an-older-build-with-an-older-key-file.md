# Z760: An older build with an older key file voted beside the anchored process

> 2027-01-08, `fd5e0d41`. **Fixed.**

## How it showed

By reading, while mending [Z607](Z607-an-enrolment-during-an-upgrade.md). A backup of a whole machine has the program too. `8cf3c353` asks nobody about tenures, and only the asker enforced them.
So it recovered and voted, though every peer was upgraded.

## The fix

A peer that holds an enrolment gives no report for a fence that was taken after that tenure's date. A process with the anchor always tells of a new tenure before it asks, and so does one that has left.
The date is compared, and not the tenure's fence, because a greater tenure can have a lower fence. The rightful process would then be refused for ever.
A first draft refused the fence too. That failed two tests of a standby that reaches too few peers to date its tenure. So only the report is withheld, and such a copy can still cost the anchored process a recovery.

## Tests

`an_old_key_file_on_an_older_build_gets_too_few_reports`, in `traps/tenures.rs`, and a planted bug. Its copy runs today's rules, and is shown no tenure. The model's count of peers that would deny an enrolment covers this too, but it has no dates.

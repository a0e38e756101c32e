# Small, compact batches at full size

> 2027-01-08, `6608eaa0`. **A record.**

## The question

Gateways now send a batch every 25 ms, name accounts from a directory, and have one flow controller. Validators push their feeds, and limit news by the gate.
Each of these has costs that grow with the number of validators or gateways, and 32 cores carry 100 validators at only 500 transfers a second.
So do the new defaults still meet the brief at 150,000 a second, with 33 dark and with 33 attacking, and what holds the tail and the rate now? The smallest cluster that shows it is the full-size one.

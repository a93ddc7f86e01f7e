# Clients, mirrors and agents

## What held
- A switch that loses its rules and returns with a listing of 20 s draws no path before it has its rule (2 runs).
- A `tcp_only` switch saves its changes when the first address of each name is dead (1 run).

## Leads
- The record check failed on seeds 4103, 4104 and 4110. Each time a link with light showed as down after a change of its cost, while its far end was revoked or being given a new key. Seed 4110 had the agents of 13b75d06. The judge may need to allow this.
- `archiveNumber` gives a new number after `chown`, or an upgrade, if the host or folder has another name by then. The old claim may stay. A clone of a whole disk keeps the number.
- `outlastPromise` waits only in the `plan apply` that shortens the promise, after it has printed its result.
- During a first listing a rebooted switch has its links up, and the view has its lost rules. A service with no other way may count as carrying.
- Controllers likely dial each other by the first address of a name alone, as readers do.
- At 74b95ad3, seed 4120 ended with a constrained service, `shop/n1`, that the record check found not carried as it should be for 60 s after four recoveries. It was not repeated or traced.

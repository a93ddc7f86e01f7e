# Writes within their grants

## The problem

Two bounds keep a stolen application's key from slowing blocks or using up the labels. Model testers met each with a small, honest write, which was then refused however often it was sent. Only the chosen options were built, and none was timed.

## The search for conflicts

| Option | Verdict |
|---|---|
| A larger ration | The need grows with tenants times puts, and the ration is what bounds a block's time. |
| The client cuts the write | A write of up to 256 operations is all or nothing. |
| Read a switch's claims once for each write | Small writes, or one over many switches, would still run out. |
| Also keep each claim that has a port by its prefix | Chosen. The steps no longer depend on the number of tenants. |

## Removed services' numbers

| Option | Verdict |
|---|---|
| Sweep more at each write | It does nothing for a dead switch, whose tombstones also stand in the sweep's way. |
| The whole bound for each switch | With the default grant, 500 dead switches would hold all 67 million numbers. |
| Past the whole bound, a small one for each switch, and a put may free the oldest there | Chosen. A key can hold its old bound, and its quota of services for each switch that does not answer. |

## What it costs

One more record for each service with a first port, and for each tombstone. The block that moves to the third rules makes them for all that exist.

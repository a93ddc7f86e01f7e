# Tables that the collector need not walk

## The problem

In the first national drill with services, on [separate machines](national-on-separate-machines.md), the collector took 31% of a controller's CPU: a collection every 2 s, of 3 CPU-seconds each. The heap had 6.7 million objects,
of which the bypasses' planner had 1.4 million. The simulated switches had 10.6 million for each 20,000 switches. They collected about once in 30 s, for 3 CPU-seconds, and the harness was 290 ms late at p99, against 61 without services.

## What was done

| Table | Before | Now |
|---|---|---|
| The planner's guards, protections and transit rules | An object each, two maps for each switch, and a pointer for each hop of each bypass | Flat slices that name each other by number. Ports' names are shared. |
| An agent's flows | Two strings and a map's key for each | `packed.Table`: one log of bytes, rows of offsets, and an index by a secret 128-bit hash |
| A simulated switch's rules | A decoded message of about eight objects for each | The same table |

`BenchmarkNational` in the planner's package ran once each way, side by side on busy cores. Both made the same number of changes and barriers in each phase.

| | Before | After |
|---|--:|--:|
| The planner's memory, MiB | 180 | 105 |
| Its share of a collection, CPU ms | 206 | 147 |
| A restart, s | 2.85 | 2.24 |
| A round in the storm, ms | 7.3 | 6.7 |

**I had expected a collection to fall to a quarter, and it fell by 29%.** A quarter of a million small slices of numbers are still objects. One shared pool of them would remove those, and was not built.
The packed table's gain was not timed by itself.

## Not chosen

- **Collecting less often.** A controller was at 3.7 of its 4 GiB.
- **The arena of the view.** Its cells are whole cache lines and are freed by versions, and neither suits tables that change in place.

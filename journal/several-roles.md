# A policy of several roles is one string, one search, and a leg of labels for each role

## The problem

A policy could name one role. A carrier's chain is a firewall and then a NAT, and the order matters, since the firewall's rules know the private addresses.

## In the plan and the API

| Option | Verdict |
|---|---|
| A new field for the further roles | It was in the schema for a while. A program that computes its own routes would not see it, and would skip the NAT. |
| The old field, with `firewall;nat` | Chosen. Such a program finds no switch of that role, and so no route. Exports, diffs and previews needed no change. |

The same test decided the next hops. An asker that knows only `past_waypoint` would be sent back to the firewall for ever, so it gets no route. A table's entry has no `hop`, since its reader would go from there straight to the destination.

## Routes

Each role adds a copy of the network to the search. Hub labels give exact bounds for each copy. Landmarks know only the first role, which is valid but weaker, and was not timed.

| `-bench 'Storm/^meridian$' -benchtime 1s`, three alternating runs on quiet cores | Routes for each CPU-second |
|---|--:|
| Before | 66,400; 68,800; 61,000 |
| After, with one role | 67,500; 65,200; 66,600 |
| After, with `-nats 40` | 57,300; 51,600; 54,500 |

## Labels

The promise to keep was that any one switch of a path can stop it, even if the view shows none of the others.

1. **A leg for each role, each with a band of ranks**, as [label-layout](label-layout.md) planned. That is enough against loops and skipped waypoints under one plan.
2. That file would give a service a new number whenever its list changes or a waypoint loses its role. Not built: one change of the plan would rewrite up to a million records in one block.
3. **Shift the waypoints' names by a digest of the list** (812c2dbe). It deals with changes of the list. I expected the rest to be a limit that could be stated: a later leg cannot tell that an earlier waypoint has been demoted.
   The recovery's property test met that kind of case in 3 of 30 seeds, so it is not rare enough.
4. Shift each leg by a digest of the switches that have its *earlier* roles. Two of those seeds still failed, and one of the test with lost roles. The wrong guess was that only earlier waypoints matter: the first leg knows nothing of the NAT either.
5. **Shift all legs by a digest of all the switches that have any of the list's roles.** Chosen. Every seed passes.

Two more were only thought through. A hash of the path's own waypoints can be checked only by trying every tuple, and 400 firewalls by 400 NATs would make 15% of all names valid. Taking the tuple from the service's other rules fails
just when it is needed, after a recovery.

The price of 5 is that a demotion stops every path under the list until it is laid again, and not only those through that switch. Enrolment is the common change, so the digests without the newest eight switches hold too, and reviews move the paths on to the new one.
With nine digests, a stale label still names some switch of its role with a chance of 9 *n* in a million, for *n* such switches. The other legs have other names, and a path that the view shows is judged exactly.

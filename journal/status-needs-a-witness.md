# A status needs a witness

**The problem.** Three cases showed "carrying" or "protected" over a cut link. In each, the view had the link up, and no running agent was there to take that back. The view records changes, so "up" is worth only as much as the agent that would report "down".

**The rule.** A link counts, for a path or a backup, only while one of its ends is a witness. A switch is none if it has missed two heartbeats, or has left a neighbour's complaint unanswered for 3 s. Nor is it one for a link to a switch that others have found to have no agent, if it has not found so too.
Without a witness a path is `unknown`, and a backup is not ready. A fault that somebody has seen further on still makes the service `down`. The rule is a function of one version, in `fabric/silence.go`. It changes no block, and the controllers decide nothing by it.

| Option | Why not |
|---|---|
| Shorten the roll call | It changes the view, and routes. A partition of the management network would then move paths. |
| Doubt every link of a switch that is in doubt | A service would be unknown whenever one agent restarts, though its neighbours test each link by echoes. |
| Doubt at once, with no 3 s | Two neighbours never report in the same block, so each restart would put a moment of "unknown" in the history. |
| Spread the doubt along all links that are still up | It is sound if reports always arrive. But one dead agent beside one switch that is cut off from the controllers would make the whole network unknown. So it goes one link, and only from `no_agent`. |
| Go by complaints alone | It was my first design (I am a model). If all agents die, nobody complains and no roll is called, so services stay "protected" for good. Hence the heartbeats. |
| Call such services `down`, as those between absent switches were | Of 70 services that the trial below found unknown, 51 delivered. |

None of those was built.

**Against real packets.** `go test ./lab/ovs/storm -run Status -status-rounds 14` stops up to four of six agents, cuts up to three links, and mends nothing until a status agrees with the next second's packets of 23 services.
On a very busy machine, all 14 rounds agreed within 5 s. Of 322 verdicts, 142 were carrying and delivered, 110 were down and did not, and 70 were unknown. The trial takes the first status that agrees, so it does not show that none errs later. CI plays eight rounds as a hunt.

**What it costs.** Each count reads every switch's time of last report, and the links that have a complaint. After a loss of quorum of over 25 s, services are unknown until their switches have reported again.
They are counted in `cairn_services{state="unheard"}`, for which `CairnServicesDown` pages.

**What is left.** Dead agents that no running one has a link to are found only by their heartbeats: in 25 s, or 90 s past the first 64 switches. `audit` has a stricter rule of its own for the switches that it cannot vouch for.

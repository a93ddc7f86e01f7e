# A service's right to room

## The problem

Testers (models) showed ten ways in which sold bandwidth was lost or overbooked in plain use. A study found one cause: nothing stated the right. Rank came from the number, arrival from the newest rule's date,
the granted rate from the ingress rule, and leave to overbook from two flags. Each of those has another job, so a new VLAN, a policer, a boot or the cluster's id changed the right.

## Where to keep it

| Option | Why, or why not |
|---|---|
| Nowhere: freeze an overbooker's rules, and serve new writes before those that wait | The study's design. A raise that was refused still comes back from a boot with nothing, and a new order passes older ones. Not built. |
| New fields in the rules, which switches report back | Malformed to the last release's agents and controllers. They also go when both ends boot, and a new VLAN has no rule to inherit from. Not built. |
| Times packed into spare values of present fields | Compatible, but it is the same fault again: one value with two jobs. Not built. |
| A record in the view, written by the controllers | It would need a new kind of entry, and a commit before each admission. Not built. |
| **A record in the view that follows the ingress's reports** | Chosen. It needs rules 5, and nothing new on the wire. A captured ingress can falsify only its own services' records, as it could their rules. |

The record is `fact.Right`, and `room.StateOf` names the states. One thing does travel in a rule: a refusal for no more than the rule's own rate says that it overbooks. Old agents report that back as any refusal, and old controllers clear it.

Reports are written late and on many cores, and writes at once. So a write that moves a record first flushes the reports. Without that the root would depend on how blocks are batched in a replay.

## Who came last

This took three designs.

1. **One time for each service, of its last move.** A bystander that was rerouted elsewhere became the newcomer.
2. **Those that say that they overbook go first.** Of two services that one cut hits, the one that is repaired first takes the room and says nothing, so chance beat rank. I saw that while writing the model, before any test ran.
3. **The record also keeps the path before.** A service that had the link before its last move dates from its admission. One that gained it dates from that move, and one that overbooks from when it began to. Those within 10 s go by rank, as before.

The record has the first leg only. Past a waypoint, a repair of a leg counts as an arrival only if those that overbook do not explain the excess.

## The order in a round

Services that return to their room come first, even before repairs. Then come repairs, moves that have begun, those that overbook, and all who ask, by rank. New services, woken ones and retries each have their own bounds.

## What the tests found

The model test is `TestRoomIsHeldByThoseThatAPlainModelNames`. It mixes orders, raises, rewrites, reroutes, boots, a cut that overbooks, skipped rounds, late decisions and a steady load.

- A bystander that got a new VLAN while its link was overbooked was refused, since the link had no room. Two seeds of 16.
- In that moment its room looked free, so those that overbooked ceased to say so. One seed of 100.
- A case of the forecast turned right by accident. A former path was followed past an unwired hop, into switch 0, and a bystander was stopped. Only reading the case's log showed it.
- Of 500 fresh seeds of the old property test, two failed since its judge did not know that an unlowered policer keeps its room. The judge now counts that. The model test passed 600 fresh seeds, and the three tests of mixtures 70.
- The old property test found that a service which overbooks beside a path that is down never said `not_raised`.

A tester (a model) then found three faults in the first version that landed, on real programs:

- A working follower with other waypoints than its leader was taken for one that a failure had parted, and overbooked. An upgrade or a new reverse then stopped an old service. It now stays where it is (`TestANewReverseOverbooksNothing`).
- The record's hops were read from a new first switch, and that switch's first boot made the service lenient. Another first switch now empties the paths (`TestANewIngressThatBootsOverbooksNothing`).
- A review took a link that had returned before the service that overbooked could. I had thought that rare. Those services now move in every round that reviews (`TestALinkThatReturnsGoesToNoServiceThatOnlyGainsByIt`).

## Two releases side by side

`internal/controller/paths/testdata/mixed.sh` takes the deriver of 17bc9f12 from the history. In each round each switch gets either release's decision, which is a worse mixture than f+1 signatures allow.
In 64 histories, with 26,025 decisions of the old deriver and 1.4 million packets, none looped, missed a waypoint or reached another tenant, and all settled.
Its first run failed on a stop for want of room, which the judge of plain failures takes for a fault. Histories with bandwidths now leave that spell out, as the ordinary test does.

## What is left

- Two rounds within one commit can still give out the same room. That is undone as any overbooking is, so "only a failure overbooks" holds only up to that race.
- A live switch that takes no decision, with over 1,024 new services that are all refused or all end at it, or 128 with constraints, still holds up the later ones. Nothing in the view says how long a service has asked. The record could.
- Past a waypoint, the room that a boot has lost is guessed from the cheapest links.

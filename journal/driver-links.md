# Links of Cairn's own bridge

## Renewing a token

Each run of an agent replaces its links' tokens, and admits the former one meanwhile. The old driver dropped that after four echoes had borne the new one, and so relied on
four keep-alives' time for the neighbour's cache to follow. But an echo has a cache entry of its own, and frames come in bursts. No loss was seen: this was found by asking why the trial could not fail by chance.
Now a neighbour says in each frame whether its bridge may still send by the last token. The former one goes after an echo with the new one, and four frames that say no.

## An orderly stop

[A farewell can be lost](bugs/lost-farewell-drops-link.md), and nothing that an agent sends on the link outlasts the agent. Its bridge does.

| Option | Verdict |
|---|---|
| The echo's flow marks its answer | It needs a field in the pipeline, and a second address for link frames. |
| **The bridge admits one more token** | Built, with no change of the pipeline. It is the link's token with one bit turned, so only the neighbour knows it. |

An agent that is told to stop lays that token. A neighbour that has missed a keep-alive asks for an echo with each. If the second comes back, the link works both ways and the stop was orderly.
That counts as a farewell, once, so the link still goes down after 10 s. A killed agent lays nothing. The trial on real bridges sees the echo, and the simulator has a link outlive two restarts with no farewell.
The repeated farewells stay, for a link that has no gate.

## Adjacencies

A switch asks for its links' numbers with its wiring, in one proof. The digest by which a home sees what a switch lacks now covers their record:
a link that is unwired and wired again has another number under the same plan. A record without the numbers is ignored, so a liar cannot pair new wires with old numbers.

The two pipelines have different kinds of fence, so no gate opens between them. Both use MPLS under the same mark, and a label would be read as a backup's hops.

## What stays

- While BFD is down and echoes come, a link is forced live, as before. That flow has no timeout now. An agent that is killed in that second or two leaves the link with no failover until it is back.
- `GateShut` is reported of every link that has a carrier and no gate, even one that is down in the view. The driver cannot tell, and this way the condition comes before the link.
- A former token stays for as long as the neighbour's agent is dead.

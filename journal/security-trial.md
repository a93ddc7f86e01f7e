# A security review of the transport

A model that wrote none of it read the datagrams, the gateway, delivery and the agent at 75a27fe6, with the retry rule that followed. It is no proof, and no cryptographer has looked.

## What failed

- [A stolen key could take another switch's path](bugs/stolen-key-takes-anothers-path.md).
- [A pardon kept the cookie keys](bugs/pardon-keeps-cookie-keys.md).
- [A liar could fill an agent's queue](bugs/liar-fills-agents-queue.md).
- [Two liars that feign overload keep a switch from the other controllers](bugs/feigned-overload-pins-switch.md).
- [An interrupted dump could lose a router's port](bugs/interrupted-dump-loses-port.md).
- OpenFlow's `FuzzDecode` failed after 2 s. The target was wrong: it left the hard timeout out of the flow that it read back.

## What held, by reading

| Property | Why |
|---|---|
| Identity | The hello's signature covers the cluster, both keys and the share. The welcome's covers that, the other share and the cookie. The key is salted with the hello's digest. |
| Reflection | Unlike NTS, both directions have one key. Their associated data differ in length, and nonces are 24 random bytes. |
| Amplification and redirection | A refusal, a welcome and a new cookie are smaller than what draws them. All else needs a cookie that was sent to that address. |
| State before verification | Only the bounded line of hellos, and a listed key's table of 1.5 KiB. |
| Forward secrecy | It lasts from the cookie key's replacement. The file has mode 0600 and no spare, but its old blocks are only freed. |

## What was left

- A cookie key lets its holder pose as any switch to that one controller. It cannot sign a report. A controller that was stopped can keep a key for three days.
- A controller that still remembers an older path takes a withheld datagram by it, and pushes there until the switch next speaks. Keeping only the newest path would make two holders of a key take turns, and slow a contest.
- A liar can claim to be nearest, and so be the carrier. If it also feigns overload, the standbys see reports other than link-downs only at the first retry, 240 ms later.
- All controllers share an agent's one socket, so a liar's flood can crowd the others out of it.

## Fuzzing

Each of 20 targets ran for 60 s on two busy cores, and found no fault in the product. They cover datagrams, contacts, both ends' messages, receipts, certificates, gates' frames, bypasses, plans and grants,
the view's entries, the API, netlink, BGP and OpenFlow. Two are new: `FuzzSealedParts`, since no mutation got past a seal to the windows and the joiner, and `FuzzOnlyAnApplicationsOwnWriteVerifies`.

## Not tried

- No real processes, bridges or BGP peers were run. The cookie keys' file, of fixed size, has no fuzz target.
- BGP-LS and the bridge's groups, BFD, bundles and labels were read with no finding, but against the reviewer's memory of the RFCs and of Open vSwitch, as the cookies were of RFC 8915. Only the forwarding of group changes was looked up in that source.

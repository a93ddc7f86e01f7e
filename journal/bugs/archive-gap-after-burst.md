# archive-gap-after-burst

**Found by** the tester of the core (a model), on a real cluster.

**How it showed.** 300 switches rewrote their tables at once, with one site's disks slow. A mirror that never stopped lacked about 200 versions for good, which every controller held.

**Cause.** A controller makes a certificate only for the highest block that has the votes. A reply had to end in a certificate and fit 4 MiB, so for a longer stretch without one
every controller said "gone". Local copies and controllers use the same code: a copy's watch ended, and a controller fetched pieces.

**Fix.** A request may say that it takes a run in parts (`in_parts`). The follower holds each peer's parts apart, asks that peer for the rest, and checks the whole when the certificate comes.
Meanwhile it asks another peer every 100 ms, as it does for a slow one. Blocks that are already on disk can be fetched this way.

**Test.** `TestBlocksThatOneCertificateMadeFinalComeInParts` (9 MiB, with a liar that alters the first part), `TestAPeersUnprovenBlocksAreBounded`, and the lie "never certify" in
`TestCatchUpEndsWhateverTwoPeersDo`. A run with no certificate is no longer a lie in itself, so `TestEachAlteredFieldOfARunIsRejected` has an empty certificate, one with no votes, and an empty run in its place.

**Cost.** A peer can make a follower hold 80 MiB of unproven blocks, or on a controller as much as it would take in place of pieces (4 MiB at least). A long stretch may be fetched from
several peers at once. Older controllers ignore the field, so the gap remains possible until they are upgraded. Older followers are never sent a part.

**Not chosen.** A certificate for every block would cost signatures on the path of a commit, mend nothing that is stored, and fail when a term ends before the votes are in.
Parts that each carry the headers up to the certificate prove themselves, but the server would read the whole stretch again for each.
A first design kept the parts only in the request. The server's allowance drops the fifth quick request for 4 MiB, which would have restarted a long stretch for ever; so parts outlive a lost request, and are paced.

**The case needs many cores.** On four, one of its 20 rounds took 17 to 24 s with 13b75d06, and 19 to 26 s with the later fixes, in three rounds each. Beside other work a round passed the set-up's limit of 60 s.
A run of 16 rounds, which was then cut short, had no leap and so no gap.
On three cores of a crowded machine, nine rounds took 35 to 51 s each, again with no leap and no gap, before that run was ended. Twenty such rounds do not fit the 600 s that a case gets, so a timeout there shows no fault of the archive.

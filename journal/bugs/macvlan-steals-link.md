# macvlan-steals-link

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A macvlan was added on a sound link's interface, and the link stopped being usable.

**Cause.** Two ports sent keep-alives on one wire.

**Fix.** Each wire has one port: its own interface, or else the oldest on it. A port also ignores the frames of its VLANs.

**Test.** The case `routers/macvlan-steals-link`, and `TestThePortsFollowTheInterfaces`.

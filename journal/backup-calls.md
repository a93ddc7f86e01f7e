# The home decides when a backup call is let in

**Superseded** for switches by [one-timer](one-timer.md).

A switch needs one honest home, and cannot know which that is. A home can make about 1,200 handshakes a second beside its commits. So a switch that calls one home at a time may wait on a liar,
and switches that press all three make a backlog three times as long.

Three fixes in a row had the switch choose the moment for its next pressing call: after 100 ms ([only-silent-homes](bugs/only-silent-homes.md)); then after as long as it had already waited, up to 4 s
([cost-of-fixes.md](cost-of-fixes.md)); then with rules on what may start that time again ([redials-keep-call-spare](bugs/redials-keep-call-spare.md)). Each guessed from the switch's own wait whether the homes were busy.
After an outage, a switch whose first home lied waited 4 s, however idle the others were.

The home knows whether it is busy. So a pressed switch now makes all its calls at once, one as its first choice and the rest as *backups*. A home lets backups in when no first choice waits and it could serve
them at once. The agent keeps no time for this at all: an errand is a function of four facts about the switch. A lying home decides only about its own calls, so it can put off no other.
The same rule lets a switch [try a fourth controller](bugs/dial-caught-by-power-cut.md) after half a second.

"Could serve at once" was first only a short wait at the gate. With a fifth of the network on three cores the gate had no queue while commits took seconds, and after an outage 6,500 backups
came in during the backlog. So the home's quickest commit counts too. At full size that still let 27,000 backups into a boot, since small reports pass large ones and commit quickly.
Backups now also wait out a surge and a crowd of first choices, and a boot lets in about 3,300 before its last two seconds.

The graces had the same fault. They let 23,000 pressing calls into the boot of 12,000 switches, which is probably much of why it took about 2 s longer than with 8d4d74e. The boot is
[still slower](bugs/backlog-after-outage.md), by 1 to 2 s in those few runs, so that was not all. A switch that waits still makes its spare calls again as backups, and then again as spares, and each costs it a dial and a key.

A call is withdrawn by hanging up, and the home used to make its side of the handshake all the same. It now asks the kernel first.

Agents of 8d4d74e make no backup calls, and are let in as before.

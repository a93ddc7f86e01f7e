# Removing old rules on evidence

## The problem

A round is a function of one version, so it does not know what earlier rounds decided. A removal can cross a turn in two ways: the turn was decided first and is taken late, or the removal is on its way when the turn is decided.
Colours and a cycle guessed that a switch is at most a second late. Three bugs came of that guess ([turn-into-swept-rule](bugs/turn-into-swept-rule.md), [late-turn-finds-rules-swept](bugs/late-turn-finds-rules-swept.md),
[second-turn-finds-rules-swept](bugs/second-turn-finds-rules-swept.md)), and each fix made the guess longer. The last lost up to 1,914 of 22,000 packets.

## Options

Only the last was built. The costs of the others are estimates.

| Option | Why not, or why |
|---|---|
| Each report names the newest decision that the switch has applied | That says which decisions are done, but not which could matter. A detour that is laid and then not wanted became spare at a version that nothing records. |
| Mark a rule as retired, by its cookie, and remove it later | It needs no time at all. But each removal costs two changes, and every driver and checker must know the mark. |
| One decision at a time for each switch | A repair would wait for a whole commit behind any other work. |
| Ask every switch of the path to acknowledge | About 14 more signed reports for each move, which itself takes about 6. |
| **Date the rules, limit when a spare one may be used, and ask only the possible forks** | Chosen. A fork must be on the path, be wired to the spare rule's switch, and have a higher rank. |

The window of 3 s is no guess about a switch. It bounds what the *controllers* may decide, by block time, so that a later round can tell what an earlier one may have done. A switch may be any time late: it then acknowledges late, and the rules stay.
The package's comment has the argument.

## What the first sketch got wrong

These were found on paper.

- **A window alone can starve a repair.** If one switch of a detour is always over 3 s slower than another, the rules are never all young together. A switch that had lost power would also have had each path's whole tail laid again.
  So no sweep is decided while a path is broken, and a repair may use any old rule whose switch has acknowledged the time of the break.
- **A link's return is a change too.** A repair may be on its way when the link returns and the path works again, with no rule changed. So the window also counts from the newest statement of the path's ports.
- **The time cannot go in every decision.** A controller sends a change again only if its bytes differ, and they would in every round. So an acknowledgement is asked for, by a time that stays the same until it is given.

## The agent

`Installer` has no barrier, and other people's drivers must go on working. So the agent itself waits until the driver has told of each replacement and removal that it was given. A driver may lose a change without a word, so after 15 s one counts as lost.
That is the one clock left. It concerns only a driver that stalls while its agent runs.

A step also carries a checksum of the rule that it replaces. The agent skips it if the rule differs, which ends the late drop of [breaks-with-no-cut](bugs/breaks-with-no-cut.md), and spares the bridge the repeats of each round.

## What is left

- The time at which a switch lost its rules is taken to be when its link last came up. If someone deletes a rule by hand that is too early, and a repair could use a rule whose removal is still on its way. The next round repairs that.
- If block time is set back by more than a commit, an expired rule is young again for that long.
- Rules that a policy forbids go at once, with no acknowledgement, as they must.

## Cost

Nine bytes in the view for each of Cairn's flows, a record for each switch, and usually one or two reports for each move.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Late changes

A switch may take a decision late, though never after a newer one.

- Each step names the rule that it replaces, and the agent skips it if that has changed. A step that enforces a policy is never skipped.
- The view dates each rule, and a working path is turned only into rules that are in use or under 3 s old.
- Unused rules are removed once their service has not changed for 3 s, and each switch that could turn into them has *acknowledged* that time. By that its agent says that every earlier decision is reported, or will never be installed.
  They go at up to twice the plan's promised rate. In a storm, and for up to 30 s after it, nearly all wait until they are a quarter as many as those in use. So leave room in the switches' tables, and most in the core.

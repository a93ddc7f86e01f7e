# move-puts-readers-key-on-switch

**Found by** a model, while listing [who can learn a tag](../keeping-tags-secret.md), before any release.

**How it showed.** By reading. `cairn-agent move --reader client.toml` had the operator copy a reader's key to every switch. That key reads the seed of all tags.
So one switch that was captured while the key was on it, or still valid, could reach every tenant for good.

**Cause.** The move needs the switch's links and services, which a switch's key may not read, and a reader's key was the shortest way to them. The rule that `cairn-agent` links no view caught this, and was eased to let it in.

**Fix.** `cairnctl upgrade switches DIR` reads one linearizable version on a desk, and writes a file for each switch: its name and public key, its links' ports, and the name, prefix and local port of each service that starts, ends or is inspected there.
`cairn-agent move FILE` uses no key but its own, and calls no controller. The import rule is back.
Against seven controllers of 5be4ffd7, 12,000 files took 5.8 s once on ten busy cores, with 0.8 s of processor time. One is about 300 bytes, and a waypoint's with 1,000 services 67 kB.

A file can be old, where a read could not. So the move refuses one from before finalizing, and one that lacks a prefix and port in the old agent's record of the services that start there.
That record stops changing when the controllers are upgraded. A service that is removed after that stays in it, and no new file would pass, so `--removed PREFIX` names such a service. `--force` does not, since it already waives another check.

**Not caught.** A service that is added after the file was written, or that only ends or is inspected at the switch, is not in that record. Its port is not adopted, and if it has no first port its prefix gets no flow that drops it. The same was true of a service added just after the old command's read.

**Not chosen.** To let a switch's key read its own services is a new call, which the old controllers lack, so no dry run could come before their upgrade.
To sign the file would add little: whoever hands root a file can also hand it the command.

**Test.** `TestSwitchesAndReadersHoldNoneOfAControllersLogic`, `TestAMoveRefusesAFileThatIsWrongOrOutOfDate` and `TestOnlyAWholeFileForThisSwitchIsRead`.

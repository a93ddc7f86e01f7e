# Cases that a redesign outdated

Each has a test in the project that is as strict.

- `switch-stays-with-removed-home` finds the homes of a switch by its open TCP connections, and there are none now. With the homes worked out from the key, the rest of it passes. `TestASwitchDoesNotStayWithARemovedHome` in internal/switches/reporter allows 1 s where it allowed 45. A tester (a model) who wrote neither compared the two.
- `switch-takes-two-cores` builds a hello, which is gone. `TestBadInputEndsTheStreamAndIsRecordedAgainstItsSender` in internal/controller/gateway sends a message of thousands of empty parts, and `TestASwitchHasOnlyItsShareOfTheWork` in internal/controller/delivery bounds a flood of large ones. A tester (a model) who wrote neither compared them, and saw the first fail when messages are not weighed.

The cases now live in `lab/cases`. Firewalls in the cases on bridges get a flow that passes packets, since a waypoint with no filter drops. Three drills' cases accept the exit statuses for a slow run.
[second-reading-of-tests](second-reading-of-tests.md) lists each changed case, with a second reader's verdict.

A mirror now asks every caller for a token. So the `curl` lines of `clients/bad-name-breaks-history`, `review/quiet-stream-reset` and `review/watch-message-over-grpc-limit` send the output of `cairnctl token`. Their verdicts are unchanged.

`ovs/fragments-take-anothers-label` has a flow that passes fragments. [The userspace datapath no longer reassembles](fragments.md), so its `ct` calls them invalid, and the filter as it was dropped them all. The case then had no verdict.

The second readers of the tests that changed with these fixes were the model testers of [reads](leads-reads.md), of [changes](leads-changes.md), of [paths](leads-paths.md) and of [delivery](leads-delivery.md). Their verdicts are on those pages.

A mirror at `HOST:PORT` is reached by mutual TLS, so `admitted/balanced-mirrors-refuse-clients` and `TestAWatchEndsWhenAnotherClustersMirrorTakesTheAddress` name their proxies by URL.
The lead (a model) read those changes, and the ones to the tests of [early receipts](early-receipts.md), [removed keys](bugs/removed-keys-halt-recovery.md) and [short promises](bugs/short-promise-stops-writes.md).
It also read those to the tests of [long reads](bugs/long-read-loses-version.md), [tables](bugs/table-over-grpc-limit.md), [reads after a loss](bugs/no-mirror-read-after-loss.md) and [missed epochs](bugs/missed-epoch-costs-a-view.md).

A model that wrote neither has read these two changes.

- **`TestASwitchThatHearsNothingSendsEverLess`, whose ceiling went from 230 to 450 in 9ebbdf0a, is as strict.** The first counted reports, and the second counts all messages. I added that count to c901d70c, which sent 252 reports in 485 messages. 7abe3d43 sends 479. So the room above the measure fell from 7% to 2%, and reports got a limit of their own.
- **`TestAServiceInheritsNoPathThatBreaksItsConstraints`, renamed in 0259bedd, asserts all that it did.** But its old name was [the fix of a bug](bugs/heir-searches-without-bound.md), which that commit took away. The test went on passing, since it never counted searches. `seenUnroutable` bounded those instead, and at 7abe3d43 I found no test of that. I told the model that works on paths.

[A table now begins with a small window](tables-on-slow-lines.md), so the reporter tests' `tableWithLiar` is honest until more than eight reports are under way. Their harness lets a table's report go by datagrams, and a client's message may have 34 KiB. The lead and the writer of the manual (both models) read those changes.

A second reader (a model), who wrote none of the changes below, read them. It ran no test, and planted no bug.

| Change | Verdict |
|---|---|
| lab/check/convergence takes only priority 60300 of table 252 for a protection, ac4f118a | As strict. Every protection has that priority. A bar on a link's port would otherwise have taken the protection's place in the replay. This checker does not judge bars. |
| The seeded trial's excuse is named `table-0-before-agent`, 9c3ff2e7 | As strict as at 7abe3d43. Its condition is the same, and it still ends when the README drops the name. It had been out of use since bf5bcec9 reworded the README. |
| cmd/cairn-agent | Stricter. A copy of the key must be refused, while another key, and the same one once it is free, must pass. The older test now draws its key by chance, as the lock goes by the key, and asserts what it did. |
| lab/carrier turns `rp_filter` off | As strict. No assertion changed, and the kernel can no longer hide a stray packet by dropping it. `routers/source-checks-unseen` turns it on. |
| The importer's junk is `z[]`, and was `a[]`, 24b17dde | As strict. The key `a` now has a meaning, and `z` keeps the reader skipping all 24 MiB under the same limit. |
| `TestALinksOwnCostDoesNotBecomeItsFloorUnasked`, 24b17dde | **It demands less of `init`, on purpose:** success with a note, where it demanded a refusal. [The refusal broke released use](bugs/changelog-omits-new-refusals.md). So the test's name now holds only for `plan draft`, whose lines are unchanged. |

# Parts for the two large types, and one owner for each rule

## The problem

A review of 5be4ffd7 found two types that nobody could hold in mind, and rules that were written two or three times. It set a goal of 115,000 lines of Go for the product.
At 0dd39ee7 the product had 131,365, not counting the lab, tests and `*.pb.go`. Some of the review's points had gone with the move to source routes:

| Point | At 0dd39ee7 |
|---|---|
| `query` and `client` import the controller | They reach no package under `internal/controller`. |
| The courier's four flags | `errand`, `spell` and `reach` are named states. |
| Code only for old programs | What is left reads stored data, or moves a switch from 5be4ffd7. |
| Sentry, door, nameplate | Gone with their mechanisms |
| `Replica`; `reporter.Machine` | 199 methods in 26 files; 191 in 30 |
| Saved, fresh and linearizable | Twice, in `client` and `follow` |
| The order of waypoints; the back-off | Three times; once, and three copies |

## The two types

Their state was already in small structs, but every method was the large type's, so any could touch anything.

| Option | Verdict |
|---|---|
| Facets, such as `struct{ *Replica }` | Not built. The counts fall, and each facet still reaches everything. |
| A package for each part | Not built. Their fields would all be exported, or wrapped. |
| Each part returns effects, as `consensus` does | Not built. It reorders what happens within a turn, so no transcript could show that nothing else had changed. |
| **Each part owns its methods, and points to the parts that it uses** | Kept. A struct's first lines now say what it can touch. |

A throwaway program on `go/types` moved the receivers, from a list of which part gets which method. It also printed each part's needs, and each call back up to the large type.
I had expected a tangle. The replica's first list gave twelve parts with no cycle, and three calls upwards. One became a function that `disk` holds, one moved to its caller, and one became a method of `order`.

| | Before | After | Largest parts |
|---|---|---|---|
| `Replica` | 199 methods in 26 files | 57 in 11 | `restart` 21, `peers` 20, `shared` 17, `monitor` 17, `forks` 15 |
| `reporter.Machine` | 191 in 30 | 69 in 21 | `courier` 55, as before; `links` 31, `portSet` 20, `flowTable` 17 |

The reporter is less clean. `flowTable` and `survey` use each other, and `relaying` still holds the whole machine. The driver's calls stay in the files of their topics, which is why there are 21.
In both packages a callback or a part can still write a field of any part that it reaches: Go has no privacy within a package.

**That nothing changed** was checked by hashes, before and after:

- the simulator's digest of every message between controllers, for seeds 0 to 399 of `Chaos`;
- the sum of the hashes of every `Flush`'s effects, for each of the reporter's 187 tests: 4.1 million calls. Ten differed at first, and also between two runs of the old code, since they draw fresh keys. With seeded keys all are equal.

No benchmark was run for the split. It adds a pointer's load to most accesses, and 40 pointers to an agent.

## Saved, fresh and linearizable

[An earlier look](words-and-repetition.md#left-twice) left these twice, since the client and the follower "ask opposite questions". That is true of when they ask, and for how many answers they wait.
But each then takes the same rank among the answers: the (f+1)-th newest version called fresh, the (f+1)-th latest lease, and the (f+1)-th oldest barrier.

`query/vouch` now has those three rules, and a test holds them to their definitions by counting. A `Word` is what one controller has said. The client makes a `Tally` of them for each poll, and the follower keeps one for an epoch.

My first `FreshUntil` returned the zero time for "no lease". The client's tests begin their polls at the zero time, where a lease of 0 would have read as none. It now says so apart.

The polling, with its timers and goroutines, is still each side's own, and the simulator does not run it. Making that one state machine would have changed when reads fail, with no transcript to compare.

## Words

Logs and errors say proposal, prepare certificate, timeout vote and membership. The line `complaining about the term` stays, as the manual shows it, and so do the errors of `cert` about a malformed roster.
The identifiers cut, lock, complaint and roster stay too, and the [protocol's reference](../docs/reference/protocol.md) translates them. They are also the names of the wire's messages and of the models, and "roster" alone is on 946 lines.

"Bypass" means only a missed waypoint. The lab's judge of services still used it for a protection, and now says "backup path". Its three JSON keys, such as `bypassed`, stay, so that results of earlier commits can be compared.

## The lines

**The goal is missed, and this work added 308 lines.**

| Change | Lines |
|---|--:|
| The replica's parts | +111 |
| The reporter's parts | +118 |
| `vouch` | +73 |
| The order of waypoints, the back-off, and one dead method | +6 |

The searches for something to delete found as little as [the last ones](words-and-repetition.md):

| Search | Found |
|---|---|
| `deadcode` from all programs; with tests too | 6 functions, which tests or the public API use; none in the product |
| Declarations and fields that only tests read, by type checker | One dead method, and three counts in `paths.Summary`. The rest are map keys, interfaces' methods, and small helpers of tests. |
| Runs of four equal lines | Imports and commands' scaffolding |
| Functions of six lines or more that share half their token sequences | 43 pairs. Most have under ten lines, and the longer ones are commands' scaffolding. |

The 16,000 lines could come only from the review's larger steps: one segment store, one exchange of histories, and one transport. Each changes stored data or the protocol, and none was tried.

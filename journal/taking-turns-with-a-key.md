# Holders of one key take turns

## The problem

A busy holder always has the next number in flight, so a second one had to leap ahead with its write ([runs-of-writes](runs-of-writes.md)). A leap was void only if a run *began* among the numbers that it passed.
A holder that went on with its run began none. So a write whose holder had died could apply after a later, confirmed write of the other: [shared-key-write-reorders](bugs/shared-key-write-reorders.md).

The log cannot tell whether a write began after another's holder died. So a write may pass no other holder's applied write at all. Then the busy holder must have nothing applied for one trip of the other's. Some pause is unavoidable.

## Options

Times are on the fake clock. *Equal* is one write beside a holder that writes 100 times a second, with receipts that take 150 ms, 20 writes each. *Far* is a holder 80 ms further away than the busy one.

| Option | Safe | Equal | Far |
|---|---|---|---|
| Leaps, as released | no | 0.92 to 1.22 s | gets through |
| No leaps, and nothing else | yes | Not built: the second holder never has the next number. | |
| A holder begins a new run whenever it has nothing in flight | no: a pipelined holder never does | Not built. | |
| Anchored leaps: void if a run began since the holder's own last saved entry, which ended all earlier runs | yes | 1.08 to 1.73 s; 0.94 to 1.11 s with leaps that grow fourfold | **starves** |
| A leap is void if a write that it passes named one of its services | only service by service | Not built. It needs new rules, and a record of names for each write. | |
| A holder that loses its number pauses for as long as the numbers jumped | yes | Not built. A jump does not tell a request from a batch, so the starved holder would pause too. | |
| **Empty writes ask for a turn** | yes | 0.94 to 1.10 s | gets through |

**A wrong guess.** Anchored leaps passed every test that there was. They failed the first with unequal distances: the near holder begins its new run before the far one's second leap arrives, every time. The code is in f5a598a4.

## The choice

A write with operations has the next number, or follows its holder's last. After two losses a holder sends empty writes behind its attempt, 2 or 3 and then four times as many each time, up to 511.
One that is saved ends the other's run. Its nonce states a pause, the asker's last trip rounded up. The other holder sees only a hash in its receipt. But it has the same key, and Ed25519 signs alike, so it tries the nine pauses.

What a block does is unchanged, so this holds during an upgrade.

## Cost

- The busy holder pauses once for each turn, for one to two trips of the other's, and 2.56 s at most.
- After a write that was given up, the next waits one more trip, until the open number is filled.
- A client of 17bc9f12 still leaps and does not pause. Its own late write can still pass another's, and if it is busy and nearer it can keep a new client out. Both end when it is upgraded.

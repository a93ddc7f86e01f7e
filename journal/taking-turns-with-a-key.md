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

A write with operations has the next number, or follows its holder's last. After two losses a holder sends empty writes behind its attempt, 2 or 3 and four times as many each time that they fall short of the other's run, up to 511.
One that is saved ends the other's run. Its nonce states a pause, the asker's last trip rounded up. The other holder sees only a hash in its receipt. But it has the same key, and Ed25519 signs alike, so it tries the nine pauses.

After its pause a holder reads the next number afresh.

## Several busy holders

Each holder begins writes at random times for 8 s, on the fake clock, with no limit on the rate. The table has the p99, and the numbers used for each write, over two runs or, for the last column, three.

| Holders, writes a second each, added trip | Leaps, as released | Requests grow with every loss | Only when they fall short | And a fresh number after a pause |
|---|---|---|---|---|
| 2, 100, 15 ms | 0.23 to 0.25 s; 2.1 | 0.20 to 0.22 s; 2.4 to 3.0 | 0.16 to 0.20 s; 1.7 to 1.8 | 0.19 to 0.23 s; 1.9 |
| 2, 100, 150 ms | 2.5 to 2.6 s; 2.6 to 2.8 | 0.9 to 1.6 s; 1.4 to 1.6 | 0.9 to 1.5 s; 1.4 to 1.6 | 0.9 to 1.4 s; 1.4 to 1.5 |
| 4, 50, 50 ms | 0.9 to 1.0 s; 3.2 to 3.9 | 1.5 to 2.2 s; 10 to 11 | 1.6 to 2.3 s; 3.1 to 4.3 | 0.85 to 0.89 s; 2.3 to 2.4 |
| 8, 10, 50 ms | 1.3 to 1.4 s; 17 | 3.8 to 4.5 s; 36 to 38 | 4.9 to 8.0 s; 7.7 to 8.3 | 1.1 to 1.3 s; 3.8 to 3.9 |

The first build looked right with two holders, and would have used up a grant's rate with eight. In the second, a holder that had paused came back with an old number, found another request there, and paused again.

What a block does is unchanged, so this holds during an upgrade.

## Cost

- The busy holder pauses once for each turn, for one to two trips of the other's, and 2.56 s at most.
- After a write that was given up, the next waits one more trip, until the open number is filled.
- A client of 17bc9f12 still leaps and does not pause. Its own late write can still pass another's, and if it is busy and nearer it can keep a new client out. Both end when it is upgraded.

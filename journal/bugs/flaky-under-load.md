# Two tests that failed once under the race detector

**Found by.** Runs of the whole suite under the race detector on a busy machine, by a model. Neither failure's output was kept.

## TestASilentConnectionIsReplaced

The test was at fault. After a heal it sent one ping and waited for it. But the mesh keeps a silent connection in use until its replacement is up, and each end replaces the channel that it dials. The test waited for only one end, so a ping
could go into a connection that was about to be closed. The mesh promises no delivery, and the replica repeats what matters.

The test now sends until a ping arrives, in each direction. That still fails if the connection is never replaced, which is what it is for. `TestMessagesArriveInOrderUnderTheirSendersName` demands every one of 1,000 messages on a sound connection.
The new form passed 300 times of 300 under the race detector, with six processes on two cores.

## TestEveryControllerLosesPowerAtOnce

I could make it fail only by starving it, and it never lost a saved flow.

| Build | CPU for the seven controllers | Result |
|---|---|---|
| Plain | two copies on four busy cores | 120 of 120 pass |
| Race detector | three copies on two busy cores | 8 of 8 pass, in 130 to 205 s |
| Race detector | a quarter of a core | 2 of 2 fail: no first receipt within the minute that each wait allows |

In the last, about 30% of the CPU went to the mesh's handshakes, and no controller ever reached a quorum. In the second, the rounds grew from 20 to 52 to 81 s: the switches add 50 flows a second
whatever the machine, and each round reads all of them from each controller. So a slow machine makes more work for itself, until one wait passes the minute.

The likely cause is therefore the test's fixed load on a starved machine. That is an inference, as the first failure's message is lost. I changed neither the load nor the limit. CI does not use the race detector.

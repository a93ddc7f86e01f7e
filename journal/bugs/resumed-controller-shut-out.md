# resumed-controller-shut-out

**Found by** the tester of load (a model).

**How it showed.** Two idle controllers were paused for three minutes. When they resumed, up to four healthy peers recorded an offence against them and stopped listening.

**Cause.** A resumed controller answered each of 3,500 old pings with its newest certificate. Reading those overdrew its budget at the peer, and a fresh peer called that an offence.

**Fix.** Both halves. `Core.Update` sends a peer each proof once in a heartbeat. And what a peer cannot pay for is dropped and recorded as doubtful, with no fine: see [volume-is-no-offence.md](../volume-is-no-offence.md).
The second half alone would have left the budget empty, and pongs dropped, for a second.

**Tests.** `TestOldPingsGetTheCertificateOnceInAHeartbeat` and `TestABacklogOfAnHonestPeerIsNoOffence` in `lab/sim`. On 8d4d74e the first counts 1,000 certificates, and the second an honest peer blamed.
The tester's script then gave no offence, and 7 of 7 well.

**Cost.** A liar that sends only useless messages is no longer fined for it. It still gets no more than its budget. Two transcripts lost their repeated lines.

# One liar kept the Python example from ending

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A controller sent a space every 2 s, and `provision.py` never ended.

**Cause.** The timeout was for each read of a socket, and nothing could cancel a thread of the pool.

**Fix.** The calls are tasks of `asyncio` under one deadline of 10 s. Those that are left are cancelled as soon as enough agree.

**Test.** `TestLiarsNeitherCrashNorHoldTheExampleInPython` in `cmd/cairn-lab`, and `lab/cases/liars/provision-hangs-on-liar`.

# liar-floods-agents-socket

**Found by** the [security review](../security-trial.md) (a model).

**How it shows.** One lying controller's flood fills an agent's socket, and the kernel drops honest receipts with it.

**Cause.** All controllers answer to one socket.

**Fix.** Each controller's link has a socket of its own from its first hello. That costs an agent up to seven more files and readers. A program that sets `Config.Datagrams` still has the one socket that it chose.

**Test.** `TestNoTwoControllersAnswerToOneSocket` in agent. It plays no flood.

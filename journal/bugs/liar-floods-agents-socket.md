# liar-floods-agents-socket

**Found by** the [security review](../security-trial.md) (a model).

**How it shows.** One lying controller's flood fills an agent's socket, and the kernel drops honest receipts with it.

**Cause.** All controllers answer to one socket.

**Open.** After 1 s with no echo, a controller's link now [moves to a socket of its own](../mending-a-way.md), which was not measured under a flood. One for each from the start would cost every agent seven files and readers, and was not built.

**Test.** `TestNoTwoControllersAnswerToOneSocket` in agent is expected to fail. It shows the sharing, and plays no flood.

# A program that hangs keeps its places among a mirror's watchers

**Open. Found by** a model, as a tester who wrote none of the code.

**How it showed.** A program with 256 watches hung on a quiet network. Every new watch was refused for minutes, where the manual says 30 s.

**Cause.** Its kernel goes on taking the heartbeats. The mirror learns that nobody reads only once they have filled the reader's window, and they have 200 bytes each.

**Options.** None was built.

| Option | Why not |
|---|---|
| Read the peer's window from `TCP_INFO` | Linux keeps it level until most of the buffer is full. |
| End the oldest watch when a new one is refused | It ends sound watches too, and they would push each other out in turn. |
| Pad every stream when a watch is refused | One refused caller would cost up to 6 MB for each of 256 watchers. |
| Give one key half of the places, as for followers | It would confine the harm to that key, but refuses a set-up that the last release takes. |
| Have each watcher acknowledge | The sound one, but a stream of HTTP/1.1 cannot, so programs that follow the manual would be dropped. |

**Test.** `lab/cases/answers/stopped-watchers-keep-places`.

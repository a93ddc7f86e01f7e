# join-spends-ticket-after-start

**Found by** the tester of the operator's tools (a model), while trying to break the fix of [join-spends-ticket-on-old-folder](join-spends-ticket-on-old-folder.md).

**How it showed.** On three machines of a new cluster the service was started before `join`, and stopped again. Each `join` then said that its controller was a member. Those three had no
memory, so the cluster never started, and `join` would not run again. With the commands in the right order it started.

**Cause.** A start with no data folder makes one, with the controller as its owner and its memory lost. `join` takes any folder with that owner for its own from a run that was cut short,
and spends its ticket.

**Test.** `TestJoinKeepsItsTicketBesideAFolderThatAStartMade` in internal/setup/install.

**Fix.** `join` reads the folder that it finds, and keeps it only if the controller can vote with it. Otherwise it says to move it away, and keeps the ticket.
A newcomer that was started first and has rejoined by itself has such a folder, so it gets no second first folder. It costs nothing.

**Test.** `TestJoinKeepsItsTicketBesideAFolderThatAStartMade` in internal/setup/install.

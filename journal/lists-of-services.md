# Lists of services as ordinary reads

**The problem.** Four cases showed that `ListServices` kept none of the rules of other long reads: one version, pages that fit, a stale answer from one controller, a watch with a true tag.

**One version.** Holding the version was not enough. A status comes from the index that the rounds of repairs use, and moving that index back costs them as much as all that has happened since. That is why a status was refused after 5 s.

| Option | Verdict |
|---|---|
| Lift the limit for held versions | Not built. One slow reader would make every round in a storm undo and redo minutes of changes. |
| Work out the whole list at the first page, and keep it | Not built. A later page may be asked of a controller that never saw the first. |
| Send definitions with proofs, and statuses of any version | Not built. The list would still mix versions. |
| A second index for versions older than 5 s, dropped a minute after its last use | Built (`census.Past`). Rounds never wait for it. While it lives, a controller holds the index twice. That memory was not measured at scale. |

**Below three controllers.** The client loads every record with proofs and runs the same census. A narrower set of ranges would be a second list of what the index reads, and would go out of date silently, so it loads all flows too. That is slow on a large network, and happens only while a site is cut off. The client now links package `forwarding`.

**The watch.** A list that took over 2 s is tagged stale, though its version was fresh when it began. So the watch of an application whose list takes that long is always stale. That is true of it: it is over 2 s behind.

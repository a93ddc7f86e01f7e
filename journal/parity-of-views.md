# Parity beside an archive's views

**Problem.** One flipped bit in [the oldest view](bugs/lone-archive-loses-oldest-view.md) cost a lone archive a whole stretch of versions. An operator may prune at any view, with the mirror stopped, so any view may become the oldest without notice.

Only the last option was built. The sizes are worked out, and not measured.

| Option | For | Against |
|---|---|---|
| A second copy of every view | It outlives any damage to one file. | Views are up to half of an archive, so it would grow by up to half. |
| A second copy of just the views that no log leads to | Nearly free. | It is made after the pruning. The scrub skips the other views, so one may have rotted months before. |
| Parity at the end of the view's own file | One file, written and deleted as one. | A cut takes the parity first. Adding it to an old view changes that file's date, and whoever prunes by date would leave it behind, with a gap after it. |
| Reed-Solomon in a file beside it | Any k bad parts. | A new dependency, for a gain only where two bad sectors share a stripe. |
| **Exclusive or over interleaved sectors, in a file beside it** | It needs only the standard library. Earlier releases ignore the file. | Two bad sectors of one stripe are lost: at most 1 pair in 256. |

A view of up to 1 MiB is in effect copied, one of up to 16 MiB gets 1 MiB, and a larger one a sixteenth. With the checksums, an archive of large views grows by up to 3.2%.
Each view is read once more when it is written. The parity is never trusted: what it restores is checked against the root, like any view.

- A failure to write the parity does not stall the archive, since a retry would write the view again under another number. The scrub makes up for it once no log leads to that view. An earlier release's views get theirs in the same way.
- A rival history's view could once be left in place if its header was damaged, since nothing could read it. Parity would have brought it back. So `SetAside` reads through the parity too, and deletes that, as a later view may get the same name.
- Older tests and one case that damage a view now delete its parity too. Otherwise they would no longer reach the repair from blocks or from another archive. The lead (a model) read those changes.

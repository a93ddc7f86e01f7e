# Making an application's services match a file

`service put` could only add and replace. A provisioning system that keeps its orders in a file had to list the services, compare them itself, and remove the rest by name.

## How to compare

| Option | Against it |
|---|---|
| Put every row, and read the revisions before and after | A dry run cannot. And 100,000 unchanged rows take 100 s at a grant's usual rate. |
| Make records of the rows, as the view does, and compare those | It needs the whole plan, also for a file of two rows with nothing to do. |
| **Compare rows with the list of services** | A column that the list lacks would be overlooked. A test fails if a field of a row is in none of its services. |

The list is read linearizably, since "unchanged" from an old version would be a wrong answer. A displaced service counts as changed, because putting it again is what restores it.
A comparison that errs towards "changed" costs only a put that changes nothing.

## The order of the operations

Only one service can take some traffic, and a write is checked operation by operation. So a file that renames a service, or gives two each other's prefixes, is refused if it is put from top to bottom.
Removals go first. Each put follows the one that gives up its traffic. In a ring of such exchanges one service is removed, and put again last.

Removing every service that changes would have been simpler. But a long file takes several writes, and those services would be down between them.

No conditions on revisions are sent. They hold only within one write, and a second writer with the same key would overwrite the result a moment later anyway.

## A draft with nothing to change

It exits with 1 in the release, and scripts run `draft && sign`. So succeeding is a flag, `--if-changed`, and not the default.

**Since then** the order has changed, and the command writes before it compares: see [commands-that-stand](commands-that-stand.md).

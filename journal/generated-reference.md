# The reference is written from the code

**The problem.** The manual had tables of flags, settings, metrics and alerts that were copied from the code. Only the controller's metrics had a test, of their names.
The table of alerts lacked three of the 30, and the settings were spread over three pages.

**The decision.** Tests in `lab/reference` render each table and compare it with its page. `go generate ./lab/reference` rewrites the pages. No deployed program links any of this.
What only the manual had said moved into help texts and comments, so `--help`, a scrape and a firing alert now say it too.

| Table | Taken from | Not built, and why |
|---|---|---|
| Commands | Each program's cobra tree, in a test of its own package | Running `--help` needs three builds, which Go's test cache does not see. Cobra's generator writes a file for each command. |
| Settings | The comments on the TOML fields | Struct tags would put the text in every program. |
| Metrics | The calls in the source that give a name and a help text | A scrape lacks every series that appears only with its first count, an archive or a BGP peer. |
| Alerts | `deploy/alerts.yml` | |

**What it does not catch.** A setting's default is stated in its comment, and nothing compares that with the code. Reading the source could miss a metric that is made in a new way, so two more checks stand beside it:
the page must name just what a running controller serves, and all that the alerts and the dashboard use.

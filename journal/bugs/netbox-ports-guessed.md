# netbox-ports-guessed

**Found by** the model that wrote the import; see [import-meaning](../import-meaning.md).

**How it showed.** A cable to a switch's port named `Front` was left out, as if the switch were a patch panel.

**Cause.** NetBox's table of cables has no types of ports, so the import goes by their names.

**Fix.** No reading can be right: a switch with a port named `Front` and a patch panel give the very same row. So the import refuses the file, names the lines, and says how to settle them: by the columns `side_a_type` and `side_b_type`, or with `--by-names`.

| Option | Verdict |
|---|---|
| Leave such cables out, with a note | It was so. A link is lost from the plan, and the command succeeds. |
| Keep them | Panels and terminal servers would be planned as switches. |
| Count a device's cables | It fails on a switch with two. |
| Refuse | Chosen. A script that imports an export with consoles now needs the flag. |

A cable with no type from a power supply to an outlet is still left out: both ends agree, and nothing in the row speaks against it. A console port with a name like an interface's is still taken for one. The import says how many ends it took on trust, and such a link never comes up.

**Test.** `TestNetBoxsPortsAreJudgedByTheirNamesOnlyOnRequest`. It replaces one that wanted the cable kept, which would be a guess too.

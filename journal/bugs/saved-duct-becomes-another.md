# A duct that a spreadsheet has saved as a number becomes another duct

**Found by** a tester (a model) of the operator's tools, at 77c65aec. AREA: plan.

**How it showed.** In `links.csv` one link's duct was `417`, and a parallel link's was `0417;0520`. That is how a spreadsheet saves `0417` and `0417;0520`: the first is a number, and the second is text. The file was typed that way; no spreadsheet was run.
`init` said nothing of ducts, and `service status` called a service `protected`, by a link in the same duct. It showed in 2 of 2 runs. In 2 of 2 controls the first cell was `0417`, and the service was on a spur.

Two other forms did the same, in one run each: `417.0` beside `417;520`, and `[417]` beside `"[417, 520]"`. For a cell `"[101, 102]"`, `plan export` shows the ducts `102];[101`.

**Promise.** docs/installing/network.md: "You can save the files straight from a spreadsheet", and it asks only for the columns of ports to be text. docs/using/protection.md: a bypass "shares no risk with its link". **Class:** wrong.

**Cause.** `ductSpellings.add` (state/netfile/ducts.go) compares only letter case, and `CheckNames` looks for `07` beside `7` and for `12.0` only among ports. The fix of listed-srlgs-misread, `ductList`, is in the importer, so `links.csv` does not get it.
It is a relative of shared-duct-misread and port-saved-as-decimal.

**Fix.** `init` and `plan draft` object to two ducts that are the same number, or the same but for brackets, quotes, spaces and the kind of a dash (`Network.DuctsAlike`). It is an objection, as for ports, since `4.1` and `4.10` may be two, and a plan that has such a pair keeps it.
To read the cells as the importer does would have renamed ducts that stored plans and `avoid_ducts` name. To compare skeletons, as for regions, would refuse `D1-12` beside `D11-2`.
A name that a spreadsheet has made a date, such as `3-4`, is still not noticed.

**Test.** `TestDuctsThatMayBeOneAreRefusedUnlessThePlanHadThem`.

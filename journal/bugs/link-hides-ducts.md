# A link's JSON denies its duct

**Found by** a tester (a model) that wrote scripts against `--json`.

**How it showed.** `link --json` and `switch --json` gave `"ducts": ""` for a link in a duct. So did the API, the Go client and its copy.

**Cause.** Ducts have records of their own, and only a read of the whole network read them.

**Fix.** Both lookups read them. A proof must hold just what its question needs, so the request asks for them with a new field.

| Option | Verdict |
|---|---|
| Leave the field out of the JSON | The Go client and the API would still deny the duct. |
| Always add them to the proof | The seventh release's clients would take every controller for a liar. |
| Always a second request | It adds a round trip to the two simplest reads, and the version could be gone by then. |
| A field in the request, and a scan only if the proof ends early | Chosen. It is one request, and neither an older controller nor a liar can hide a duct. |

**Relatives,** from reading each report beside its `print`:

- `why --json` did not say that an empty search was incomplete. It has `complete`.
- `diff` and `watch` gave each switch `"links": []`.
- A preview's JSON did not say that it left out the applications' services, or which site's loss would stop writes.
- The text of `link` lacked the duct, and that of `switch` did not say absent or restored.
- A link in the history of a version with no view lacked its ducts.

**Tests.** `lab/cases/use/link-hides-ducts`, `TestEveryReadOfALinkGivesItsDucts`, and `json_test.go` in `internal/cli/read`.

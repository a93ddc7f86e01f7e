# history-shows-unproved-words

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** answers.

**How it showed.** The manual says that `cairnctl` [checks the proof](../../docs/operating/mirror.md#other-questions) of each report and plan change that it shows. A proxy before a mirror left the signed entries and their proofs alone, and changed the text beside them.
`cairnctl history` then exited with 0. It named an operator who had not signed, and showed "at cost 99" for a change that set 47. `history a 1` showed "a signed, in boot 1, report 3" with a cost of 77, where the switch had signed 10.
So one mirror can frame an operator or a switch, or hide what a change did, in the record that is meant to be proof against it.

**Cause.** `checkEvent` (`client/history.go`) proves that `LinkEvidence.Entry` is in a certified block, and compares `Write` with it. It never compares `Change` or `What`, and those are all that `printEvidence` shows of a change or a report. The JSON has the true entry, but only as base64.
By reading, `why` and `service history` have the same fault, and so has the line that names a write's signer.

**Fix** (another model). The client drops the mirror's text, and spells each entry out itself, by `lookup.Evidence`, which the mirror uses too. The names come from a proved plan that is no older than the event.
It does not compare the two texts, since a mirror of another release may choose other words. An event of another link, or evidence that does not speak of its link or of the application asked for, is a lie.

**Cost.** A history that shows a report or a change reads the whole plan once, as `plan show` does. That was not timed on a large network. An on-call key that has since been removed is shown without its name in `why` and `service history`, as it was in `history`.

**Tests.** `lab/cases/answers/history-shows-unproved-words`; `TestAMirrorCannotPutWordsInASignersMouth`.

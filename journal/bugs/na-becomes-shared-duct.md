# `n/a` became a duct that all links shared

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A spreadsheet had `n/a` for links in no known duct. `init` said nothing, and a diverse pair had no paths.

**Cause.** Any printable text is a duct's name.

**Fix.** `init` and `plan draft` refuse a new duct whose name is a placeholder: only punctuation, or a word such as `none`, `NULL` or `TBD`. To read it as empty was the other choice. It would change what a released plan means, and `NA` may be a real name, so `--force` keeps it.

**Test.** `TestAPlaceholderIsNoDuctUnlessThePlanHadIt`, and `lab/cases/answers/na-becomes-shared-duct`.

# csv-cards-passed-over

**Found by** the tester of the operator's tools (a model).

**How it showed.** A table of keys named `.csv`, in a folder of cards, was passed over without a word. A change gave new keys to one switch of
three, and `init` founded a cluster of five controllers where seven cards were given.

**Cause.** `card.Read` takes `.pub` and `.csv` files by name, but lists only `.pub` files in a folder.

**Fix.** One function says what a card's name is, for both. A `.csv` file in the folder that is no table of keys is now an error that names it.

**Test.** `TestAFolderOfCardsLosesNoTable`.

# held-line-grows

**Found by** review (a model). It was read, not seen in a run.

**Cause.** Each receipt in an overload put its switch at the back of the gateway's line, and the void places left only by the front. Behind one switch that
was never called, the line grew for as long as the gate had no room.

**Fix.** Void places are swept out whenever the line's array is full, which costs a constant for each receipt on average.

**Test.** `TestTheLineStaysShortBehindASwitchThatIsNeverCalled`.

**With no sessions.** A switch has at most one place in each line for credit, so there are no void places, and the test is gone.

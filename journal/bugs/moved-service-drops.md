# moved-service-drops

**Open.** It is the cost of the fix of [old-label-passes-for-new](old-label-passes-for-new.md).

**How it shows.** A change of the plan gives a service another last switch. Its traffic is dropped until the new path is ready: two rounds at best, and longer if many [start at once](services-left-out.md).

**Cause.** A moved service takes a new number, so its old rules are a removed service's, and go at once. Its new first rule starts as a drop.

**What would fix it.** Keep the old path until the new one is reported whole, if it still meets its policy. The plan would have to say which number a service had before.

**Test.** `TestAServiceThatGetsAnotherLastSwitchDropsNothing` in internal/controller/forwarding.

# A panic in a driver left the agent running, and silent

A model met this while it ported the toy driver of the cases, which wrote to a nil map in `Choose`. Three of four toys stopped reporting, printed nothing, and stayed alive. A dump of the goroutines showed the panic, waiting in a deferred call.

`Agent.run` deferred its wait for the goroutines that do slow work, and those end only with the context. So a panic on the goroutine of `Run` never ended the process, and no supervisor would have restarted it.

**Fix.** The wait is no longer deferred.

**Test.** `TestADriversPanicIsNotHeldUpByWorkOnOtherGoroutines` in agent.

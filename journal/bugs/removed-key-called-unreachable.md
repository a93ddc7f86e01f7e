# removed-key-called-unreachable

**Found by** a tester (a model), on the real programs, as a relative of [watch-hides-removed-key](watch-hides-removed-key.md). **Area:** ops.

**How it showed.** A reader whose key had been removed was told "no controller answered", with lines of "broken pipe", in 29 of 40 reads and then in 34 of 40. Only the rest gave `ErrDenied`.
The Go test had asked again until one did. **Class:** a lasting refusal shown as an outage.

**Cause.** Under TLS 1.3 the client has begun to write when the server refuses its key. The server's close resets the connection, and the next write fails before the alert is read. A denial needs five alerts of seven.
A poll also asked again after an alert, and so could trade it for a broken pipe.

| Option | Verdict |
|---|---|
| The server lingers before it closes | Not built. Strangers would hold its files for longer. |
| Ask again, up to eight times, once any controller has denied | Not built. It only makes the fault rarer. |
| **A reset is reported only to the connection's reader,** which gets the alert first | Chosen: 100 of 100 reads were denied. It is left off for HTTP/1.1, which repeats a call only if it knows that nothing was written. |

**Tests.** `TestAFailedWriteHidesNoControllersAlert`; `lab/cases/ops/removed-key-called-unreachable`.

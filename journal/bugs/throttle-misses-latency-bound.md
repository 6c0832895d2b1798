# The throttle's latency bounds had no test, and two of them do not hold

- Found by: the review of loosened tests. The throttle's rewrite had deleted the simulation that bounded the neighbours' p99 and p90.
- Test: `TestBudgetBoundsTheLatencyOfSimulatedClients` is that simulation with today's controller, and the same cells, seeds and latency bounds.
  Its lower bound for the rate is 60% of the steady budget, no longer of the best constant rate: the controller does not search for that.
- Result: 12 of 14 cells hold. The other two are expected failures.

| Cell | Mean streams | p99 ratio | Bound |
|---|---|---|---|
| Three movers | 5.78 | 1.73 | 1.2 |
| Room for half a stream | 1.29 | 2.95 | 1.4 |

- Cause: each mover has its own budget. The median may rise by 30% and 3 ms, and the circuit breaker needs 5% of slow requests, so neither bounds the p99 of requests that take 3 ms.
- Not fixed, and no fix was tried. The earlier controller met these bounds by following the p99, and [failed on real cells](../steady-throttle.md), where a short p99 is mostly noise. `--max-rate` limits a move on such a cell.

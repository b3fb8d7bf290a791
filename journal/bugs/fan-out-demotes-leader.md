# A leader with a large fan-out was demoted for its own load

- **Found by** a review (by a model). `ConsumerFanOutTest` had shown it on a busy machine, and was cut to two brokers, of which none is ever demoted. That hid the bug.
- **How it shows.** A broker with little ingest and many consumers pauses, is demoted, and the consumers move on to its successor.
- **Cause.** The exemption for a broker's own load took its traffic from the ingest, and assumed one consumer.
- **Fix.** Each heartbeat has the bytes that the broker has sent to clients, as an average over 5 s, with 4 KiB for each fetch. That figure is an estimate of a fetch's cost, not a measurement.
- **Test.** `SimulatedDemotionTest.demotesALeaderOnlyAfterItsFanOutHasEnded`. `ConsumerFanOutTest` has three brokers again.

# kafka-python dropped refused writes without a retry

- **Found by** an independent tester (a model) of clients and connectors.
- **How it showed.** In a store outage of 15 s, kafka-python 2.0.2 failed every `acks=all` send with `UnknownError`, whatever its `retries`.
- **Cause.** It sends Produce version 7, but does not know `KAFKA_STORAGE_ERROR`. The same held for refusals under disk pressure and during a full stop.
- **Fix.** Versions 4 to 7 get `NOT_ENOUGH_REPLICAS` instead, which all producers retry.
- **Test.** `RemoteWriteRefusalTest.refusesAnOldProduceVersionWithAnErrorThatItsClientsRetry` failed before the fix.
- **Cost.** Those clients log an error that does not name the cause; these versions have no message. `status` names it.

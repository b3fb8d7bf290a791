# librdkafka hid the refusal of a long regular expression

- **Found by** a developer (a model), who had fixed the same for the limit on instructions.
- **How it showed.** A KIP-848 consumer whose expression exceeded the length or expansion limit got neither records nor an error.
- **Cause.** librdkafka 2.14 does not pass `INVALID_REGULAR_EXPRESSION` to the application.
- **Fix.** Every limit is reported as `INVALID_REQUEST`. A syntax error keeps its code, as in Kafka.
- **Test.** `ConsumerProtocolTest.refusesRegularExpressionAboveALimit` failed before the fix. `GroupLimits` expects the new code.
- **Cost.** None.

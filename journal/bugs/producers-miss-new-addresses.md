# Java producers wait for minutes when every broker has a new address (open)

- **Found by** the developers; see [tail-objects.md](../tail-objects.md).
- **Cause.** The producer tries only the addresses of its last metadata, until `metadata.recovery.rebootstrap.trigger.ms` has passed, by default 5 minutes.
- **Why it is not fixed.** While those addresses are silent, it has no connection to any running node, so no response can reach it. Advertised host names that move with the brokers avoid the case.
- **Test.** `AddressChangeIssuesTest` is expected to fail.

# `user set` checked the certificate against a reverse name

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With TLS, SASL and an IP address as the bootstrap server, the command failed on a certificate for that address. It worked in 0.1.0.

**Cause.** `BrokerConnector` read the host from its socket address after connecting. SASL had looked up the reverse name by then, which the address caches.

**Fix.** It records the endpoints before it connects.

**Test.** `CertificateTest.checksTheCertificateAgainstTheBootstrapIpAddress` fails without the fix.

**Cost.** None.

# An expired client certificate logged in by TLS resumption

**Found by** an independent tester (a model) who followed suspicions from a reading of the code.

**How it showed.** 5 of 5 new connections wrote after the expiry.

**Cause.** A resumed session is not validated again.

**Fix.** The end of each handshake checks the expiry of the client's certificates.

**Test.** `CertificateTest.refusesAResumedSessionOfAnExpiredCertificate` fails without the fix.

**Cost.** None measured.

# A reload accepted a certificate outside its validity period

**Found by** an independent tester (a model) who followed suspicions from a reading of the code.

**How it showed.** It replaced the valid one, and clients failed their handshakes.

**Cause.** The reload checked only that the key belongs to the certificate.

**Fix.** It checks the period too, and repeats the attempt while the files differ from those in use.

**Test.** `CertificateTest.reloadsACertificateOnlyWhileItIsValid` fails without the fix.

**Cost.** Unusable files are parsed every 2 s.

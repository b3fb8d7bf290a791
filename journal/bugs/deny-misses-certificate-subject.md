# A Deny for a certificate's subject was not enforced

**Found by** an independent tester (a model) who followed suspicions from a reading of the code.

**How it showed.** Three certificates kept writing after a Deny for their subjects, as OpenSSL or keytool prints them.

**Cause.** Principals were compared as text, and Java prints attributes such as `serialNumber` as an OID and hexadecimal bytes.

**Fix.** `SubjectIndex` matches the principals of bindings as distinguished names, so stored bindings apply too. Refusing other spellings was rejected: the bytes depend on the certificate's string type, so no message could name the right one.

**Test.** `CertificateTest.enforcesADenyForASubjectAsToolsPrintIt` fails without the fix.

**Cost.** One scan of the bindings after each ACL change, on brokers with certificate users. A stored Allow with such a spelling now applies too.

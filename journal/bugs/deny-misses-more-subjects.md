# A Deny still missed some certificate subjects

**Found by** an independent tester (a model) of the operator's tools: 7 of 8 unusual certificates kept writing after their Deny.

**Cause.** OpenSSL prints the values of a multi-valued RDN in another order, and a subject with an unknown attribute name was compared as text.

**Fix.** The values are sorted, seven more names are known, and a binding for a subject that cannot be parsed is refused.

**Test.** `SubjectSpellingTest`. **Cost.** A SCRAM user whose name looks like such a subject can get no new binding.

**Remains.** A subject of one unknown attribute cannot be told from a user name.

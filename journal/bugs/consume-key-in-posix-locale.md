# `consume --key` printed nothing in the POSIX locale

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** With a non-ASCII key and no locale, the command printed 0 of 10 records and succeeded.

**Cause.** The JVM decoded the argument's bytes to U+FFFD.

**Fix.** Every command refuses such an argument, and names the locale setting.

**Test.** `ConsumeCommandTest.refusesAKeyThatTheLocaleCannotDecode` fails without the fix.

**Cost.** No argument can contain U+FFFD itself.

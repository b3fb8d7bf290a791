# A wrong password on the HTTP port left no trace

**Found by** an independent tester (a model).

**How it showed.** The request got the status 401, without a log entry or a metric.

**Cause.** Only the SASL handlers reported failed logins.

**Fix.** Every node counts refused credentials in `http_authentication_failures_total`, and logs one every 10 s, without the user name. A broker also sends wrong passwords to the audit log.

**Test.** `AccessErrorReportingTest.logsAndCountsAWrongPasswordOnTheHttpPort`. Its earlier form, which accepted the SASL counter or a log entry, failed before the fix.

**Cost.** None.

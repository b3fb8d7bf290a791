package io.tierlog.metadata.access;

/** What a server stores to verify a SCRAM exchange (RFC 5802). The salt and the keys are in Base64. */
public record ScramCredential(String salt, String storedKey, String serverKey, int iterationCount) {
    /** Omits the salt and the keys, which allow an offline dictionary attack. */
    @Override
    public String toString() {
        return "ScramCredential[iterationCount=" + iterationCount + "]";
    }
}

package io.tierlog.metadata.access;

import io.tierlog.common.format.AddedField;

/**
 * What a server stores to verify a SCRAM exchange (RFC 5802). The salt and the keys are in Base64.
 *
 * @param userId assigned by the controller, and equal in all credentials of a user; it survives a password change, but
 *     differs after the user is deleted and created again
 */
public record ScramCredential(
        String salt,
        String storedKey,
        String serverKey,
        int iterationCount,
        @AddedField long userId) {
    public ScramCredential withUserId(long newUserId) {
        return new ScramCredential(salt, storedKey, serverKey, iterationCount, newUserId);
    }

    /** Omits the salt and the keys, which allow an offline dictionary attack. */
    @Override
    public String toString() {
        return "ScramCredential[iterationCount=" + iterationCount + "]";
    }
}

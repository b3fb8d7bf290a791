package io.tierlog.broker.fetch;

/**
 * The consumer behind a read session.
 *
 * @param connectionKey finds a cold read again in the next session of the same connection
 * @param shareKey all consumers with this key together get one fair share of the cold reads
 */
public record ReadClient(String connectionKey, String shareKey) {}

package io.tierlog.coordinator.membership;

/** The sender of a request, and the version of the request. */
public record RequestOrigin(String clientId, String clientHost, short version) {}

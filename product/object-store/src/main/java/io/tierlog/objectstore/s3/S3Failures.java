package io.tierlog.objectstore.s3;

import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import java.io.InterruptedIOException;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLHandshakeException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Classifies and describes the failures of store calls. */
final class S3Failures {
    private static final Set<String> UNSUPPORTED_ERROR_CODES =
            Set.of("InvalidRequest", "InvalidArgument", "NotImplemented", "ExcessHeaderValues");

    private S3Failures() {}

    static Reason classifyFailure(Throwable failure) {
        if (failure instanceof ObjectStoreException classified) {
            return classified.getReason();
        }
        if (failure instanceof S3Exception response) {
            return switch (response.statusCode()) {
                case 404 -> classifyNotFound(response);
                case 416 -> Reason.OBJECT_TOO_SHORT;
                case 401, 403 ->
                    getErrorCode(response).equals("RequestTimeTooSkewed") ? Reason.CLOCK_SKEWED : Reason.ACCESS_DENIED;
                case 400 ->
                    UNSUPPORTED_ERROR_CODES.contains(getErrorCode(response))
                            ? Reason.UNSUPPORTED
                            : classifyOther(response);
                case 501 -> Reason.UNSUPPORTED;
                case 429, 503 -> Reason.THROTTLED;
                default -> classifyOther(response);
            };
        }
        if (failure instanceof ApiCallTimeoutException || failure instanceof InterruptedIOException) {
            return Reason.TIMED_OUT;
        }
        return failure.getCause() == null ? Reason.UNAVAILABLE : classifyFailure(failure.getCause());
    }

    private static Reason classifyOther(S3Exception response) {
        return response.isThrottlingException() ? Reason.THROTTLED : Reason.UNAVAILABLE;
    }

    /** A 404 without S3's code for a missing key or upload may come from a proxy, and proves no absence. */
    private static Reason classifyNotFound(S3Exception response) {
        return switch (getErrorCode(response)) {
            case "NoSuchKey", "NoSuchUpload" -> Reason.NOT_FOUND;
            case "NoSuchBucket" -> Reason.BUCKET_NOT_FOUND;
            default -> Reason.UNAVAILABLE;
        };
    }

    static String getErrorCode(S3Exception response) {
        return response.awsErrorDetails() == null
                ? ""
                : Objects.requireNonNullElse(response.awsErrorDetails().errorCode(), "");
    }

    static String describeFailure(Throwable failure) {
        if (failure instanceof SdkClientException && failure.getCause() instanceof SSLHandshakeException handshake) {
            return "The TLS handshake failed; store.ca.file names a private certificate authority: "
                    + handshake.getMessage();
        }
        if (failure instanceof S3Exception response && response.awsErrorDetails() != null) {
            return "HTTP %d %s: %s"
                    .formatted(
                            response.statusCode(),
                            response.awsErrorDetails().errorCode(),
                            response.awsErrorDetails().errorMessage());
        }
        return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }
}

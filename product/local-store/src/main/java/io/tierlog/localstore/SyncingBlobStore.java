package io.tierlog.localstore;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.gaul.s3proxy.blobstore.BlobStore;
import org.gaul.s3proxy.blobstore.ForwardingBlobStore;
import org.gaul.s3proxy.blobstore.domain.MultipartUpload;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

/**
 * Makes each change to an object durable before S3Proxy acknowledges it. Parts of a multipart upload are not synced:
 * completion copies them into the object's file, and a power loss before that also ends the uploading process.
 */
final class SyncingBlobStore extends ForwardingBlobStore {
    private final Path root;

    SyncingBlobStore(BlobStore delegate, Path root) {
        super(delegate);
        this.root = root;
    }

    @Override
    public PutObjectResponse putBlob(PutObjectRequest request, InputStream payload) {
        PutObjectResponse response = super.putBlob(request, payload);
        syncPath(request.bucket(), request.key());
        return response;
    }

    @Override
    public CompleteMultipartUploadResponse completeMultipartUpload(
            MultipartUpload upload, CompleteMultipartUploadRequest request) {
        CompleteMultipartUploadResponse response = super.completeMultipartUpload(upload, request);
        syncPath(upload.containerName(), upload.blobName());
        return response;
    }

    @Override
    public DeleteObjectResponse removeBlob(DeleteObjectRequest request) {
        DeleteObjectResponse response = super.removeBlob(request);
        syncPath(request.bucket(), request.key());
        return response;
    }

    /** Syncs the object's file and each directory up to {@code root}, since any of them may be new. */
    private void syncPath(String bucket, String key) {
        for (Path path = Path.of(root.toString(), bucket, key).normalize();
                path != null && path.startsWith(root);
                path = path.getParent()) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.force(true);
            } catch (NoSuchFileException _) {
                // A deletion removes the file and its empty directories; the sync of the next ancestor covers that.
            } catch (IOException failure) {
                throw new UncheckedIOException("Cannot sync path=" + path, failure);
            }
        }
    }
}

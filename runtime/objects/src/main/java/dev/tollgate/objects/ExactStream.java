package dev.tollgate.objects;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.exception.SdkException;

/** Gives a stated number of bytes, or fails: a body that was cut off never looks whole. */
final class ExactStream extends InputStream {
    private final InputStream body;
    private final Closeable abort;
    private final String name;
    private volatile long left;

    /** Closing an HTTP body reads it to its end, so one that is left early is ended with {@code abort}. */
    ExactStream(InputStream body, long length, Closeable abort, String name) {
        this.body = body;
        this.left = length;
        this.abort = abort;
        this.name = name;
    }

    @Override
    public int read() throws StoreException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws StoreException {
        long wanted = left;
        if (length == 0 || wanted == 0) {
            return length == 0 ? 0 : -1;
        }
        try {
            int count = body.read(into, offset, (int) Math.min(length, wanted));
            if (count < 0) {
                throw new EOFException();
            }
            left = wanted - count;
            return count;
        } catch (IOException | SdkException failure) {
            throw new StoreException(
                    StoreException.Kind.UNREACHABLE,
                    name + " broke off " + wanted + " bytes early: " + failure,
                    failure);
        }
    }

    @Override
    public void close() throws IOException {
        (left == 0 ? body : abort).close();
    }
}

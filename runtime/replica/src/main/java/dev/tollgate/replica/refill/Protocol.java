package dev.tollgate.replica.refill;

import dev.tollgate.formats.Binary;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.Manifest;
import dev.tollgate.replica.store.Position;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.util.function.CheckedFunction;
import org.jspecify.annotations.Nullable;

/** The two calls by which a replica reads another's checkpoint. They share Raft's port, and so its security. */
public final class Protocol {
    static final String SERVICE = "tollgate.Checkpoints";
    static final int PIECE_BYTES = 1 << 18;

    /** About as many bytes as a piece. */
    static final int PAGE_FILES = 10_000;

    static final MethodDescriptor<Listing.Request, Listing> LIST = call("List", Listing.Request.class, Listing.class);
    static final MethodDescriptor<Piece.Request, Piece> READ = call("Read", Piece.Request.class, Piece.class);

    /**
     * A page of the files of a replica's latest checkpoint. The release before this one knows no pages: it asks with no
     * limit, and answers with all the files whatever the limit.
     *
     * @param next null on the last page
     */
    record Listing(
            Position position, Manifest manifest, @Nullable Cursor next) {
        /**
         * @param group keeps a wrong address from leading to another cell's data
         * @param limit the most files, or zero for all
         * @param cursor null for the first page
         */
        record Request(String group, int limit, @Nullable Cursor cursor) {}

        /** @param version the checksum of the manifest's file, since a repair replaces a checkpoint at its position */
        record Cursor(Position position, Checksum version, String after) {}
    }

    /** {@link #PIECE_BYTES} of a file, or the rest of it. */
    record Piece(byte[] bytes) {
        record Request(Position position, String file, long offset) {}
    }

    private Protocol() {}

    private static <Q, A> MethodDescriptor<Q, A> call(String name, Class<Q> request, Class<A> answer) {
        return call(SERVICE, name, request, answer);
    }

    public static <Q, A> MethodDescriptor<Q, A> call(String service, String name, Class<Q> request, Class<A> answer) {
        return MethodDescriptor.newBuilder(new Smile<>(request), new Smile<>(answer))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName(MethodDescriptor.generateFullMethodName(service, name))
                .build();
    }

    public static <Q, A> ServerCallHandler<Q, A> answering(CheckedFunction<Q, A, IOException> method) {
        return ServerCalls.asyncUnaryCall((request, reply) -> {
            try {
                reply.onNext(method.apply(request));
                reply.onCompleted();
            } catch (IOException fault) {
                reply.onError(Status.FAILED_PRECONDITION
                        .withDescription(fault.toString())
                        .asException());
            }
        });
    }

    private record Smile<T>(Class<T> type) implements MethodDescriptor.Marshaller<T> {
        @Override
        public InputStream stream(T value) {
            return new ByteArrayInputStream(Binary.encode(value));
        }

        @Override
        public T parse(InputStream stream) {
            try {
                return Binary.decode(stream.readAllBytes(), type);
            } catch (IOException fault) {
                throw new UncheckedIOException(fault);
            }
        }
    }
}

package dev.tollgate.replica.raft.ratis;

import static java.util.Objects.requireNonNull;

import dev.tollgate.transport.Tls;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.apache.ratis.thirdparty.io.grpc.BindableService;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptors;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Lets only the cell's replicas read its checkpoints and log. The Raft port takes a certificate with no node's name from
 * any host, since Raft's own calls count only once their sender has been dialled back. These calls are not.
 */
public record CallerCheck(Tls tls) implements ServerInterceptor {
    public static ServerServiceDefinition around(BindableService service, @Nullable Tls tls) {
        return tls == null ? service.bindService() : ServerInterceptors.intercept(service, new CallerCheck(tls));
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        SSLSession session = requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
        try {
            tls.checkHostOf((X509Certificate) session.getPeerCertificates()[0]);
        } catch (CertificateException | SSLPeerUnverifiedException refused) {
            call.close(Status.PERMISSION_DENIED.withDescription(refused.getMessage()), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return next.startCall(call, headers);
    }
}

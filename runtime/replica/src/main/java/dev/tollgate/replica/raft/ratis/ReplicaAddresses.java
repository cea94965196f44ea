package dev.tollgate.replica.raft.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.thirdparty.com.google.common.net.HostAndPort;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.EquivalentAddressGroup;
import org.apache.ratis.thirdparty.io.grpc.NameResolver;
import org.apache.ratis.thirdparty.io.grpc.NameResolverProvider;
import org.apache.ratis.thirdparty.io.grpc.NameResolverRegistry;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusOr;
import org.apache.ratis.util.NetUtils;
import org.jspecify.annotations.Nullable;

/**
 * Where this replica reaches the others. The Raft configuration holds only names, since an address may depend on who
 * dials and may change. gRPC asks here whenever it connects.
 */
public final class ReplicaAddresses implements AutoCloseable {
    private static final String SCHEME = "replica";
    private static final Map<String, ReplicaAddresses> OPEN = new ConcurrentHashMap<>();

    static {
        NameResolverRegistry.getDefaultRegistry().register(new Provider());
    }

    private final String key = UUID.randomUUID().toString();
    private final Map<String, String> byName = new ConcurrentHashMap<>();

    public ReplicaAddresses(Map<String, String> initial) {
        update(initial);
        OPEN.put(key, this);
    }

    public void update(Map<String, String> addresses) {
        byName.putAll(addresses);
    }

    public String target(String name) {
        return SCHEME + "://" + key + "/" + URLEncoder.encode(name, UTF_8);
    }

    public InetSocketAddress unresolved(String name) throws IOException {
        String address = byName.get(name);
        if (address == null) {
            throw new IOException("no address is known for " + name);
        }
        HostAndPort parts = HostAndPort.fromString(address);
        return InetSocketAddress.createUnresolved(parts.getHost(), parts.getPort());
    }

    @Override
    public void close() {
        OPEN.remove(key);
    }

    private static StatusOr<List<EquivalentAddressGroup>> resolve(URI target) {
        String name = URLDecoder.decode(target.getRawPath().substring(1), UTF_8);
        ReplicaAddresses addresses = OPEN.get(target.getAuthority());
        String address = addresses == null ? null : addresses.byName.get(name);
        if (address == null) {
            return StatusOr.fromStatus(Status.UNAVAILABLE.withDescription("no address is known for " + name));
        }
        InetSocketAddress found = NetUtils.createSocketAddr(address);
        // TLS checks the peer's certificate against this.
        Attributes host = Attributes.newBuilder()
                .set(EquivalentAddressGroup.ATTR_AUTHORITY_OVERRIDE, address)
                .build();
        return found.isUnresolved()
                ? StatusOr.fromStatus(Status.UNAVAILABLE.withDescription("cannot resolve " + address))
                : StatusOr.fromValue(List.of(new EquivalentAddressGroup(found, host)));
    }

    private static final class Provider extends NameResolverProvider {
        @Override
        protected boolean isAvailable() {
            return true;
        }

        @Override
        protected int priority() {
            return 0;
        }

        @Override
        public String getDefaultScheme() {
            return SCHEME;
        }

        @Override
        public NameResolver newNameResolver(URI target, NameResolver.Args args) {
            return new Resolver(target, args);
        }
    }

    private static final class Resolver extends NameResolver {
        private final URI target;
        private final Args args;
        private @Nullable Listener2 listener;

        Resolver(URI target, Args args) {
            this.target = target;
            this.args = args;
        }

        @Override
        public String getServiceAuthority() {
            return SCHEME;
        }

        @Override
        public void start(Listener2 started) {
            listener = started;
            refresh();
        }

        @Override
        public void refresh() {
            Listener2 told = requireNonNull(listener);
            requireNonNull(args.getOffloadExecutor()).execute(() -> {
                ResolutionResult result = ResolutionResult.newBuilder()
                        .setAddressesOrError(resolve(target))
                        .build();
                args.getSynchronizationContext().execute(() -> told.onResult2(result));
            });
        }

        @Override
        public void shutdown() {}
    }
}

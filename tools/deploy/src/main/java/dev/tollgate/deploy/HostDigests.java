package dev.tollgate.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.transport.FoundingTicket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What each host's folder held when {@code configure} last gave its steps. A host whose folder differs needs a copy. */
record HostDigests(Map<String, String> hosts) {
    static final HostDigests NONE = new HostDigests(Map.of());

    /** Founding tickets do not count, since they leave the kit by a step of their own. */
    static HostDigests of(Path hostsFolder) throws IOException, GeneralSecurityException {
        Map<String, String> digests = new TreeMap<>();
        for (Path host : Folders.list(hostsFolder)) {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            for (Path file : Folders.list(host)) {
                if (Files.isRegularFile(file) && !FoundingTicket.isOne(file)) {
                    digest.update((file.getFileName() + "/" + Files.size(file) + "/").getBytes(UTF_8));
                    digest.update(Files.readAllBytes(file));
                }
            }
            digests.put(String.valueOf(host.getFileName()), HexFormat.of().formatHex(digest.digest()));
        }
        return new HostDigests(digests);
    }

    Set<String> changedSince(HostDigests earlier) {
        Set<String> changed = new TreeSet<>(hosts.keySet());
        changed.removeIf(host -> Objects.equals(hosts.get(host), earlier.hosts.get(host)));
        return changed;
    }
}

package dev.tollgate.deploy;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.CapacityView.ReplicaView;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Supplier;

/** Keeps the roles in a local cluster's file true as standbys are promoted. Only the nodes outlive {@code up}, so leaders do it. */
public final class ListedRoles {
    public static final String FOLDER_PROPERTY = "tollgate.cluster";

    private static final long LOOK_EVERY_MS = 500;

    private ListedRoles() {}

    /** It does nothing unless this process is a node of a local cluster. */
    public static void follow(Supplier<List<ReplicaView>> leadersView) {
        String root = System.getProperty(FOLDER_PROPERTY);
        if (root != null) {
            Thread thread = new Thread(() -> follow(Path.of(root), leadersView), "listed-roles");
            thread.setDaemon(true);
            thread.start();
        }
    }

    private static void follow(Path folder, Supplier<List<ReplicaView>> leadersView) {
        List<ReplicaView> listed = List.of();
        while (true) {
            try {
                Thread.sleep(LOOK_EVERY_MS);
                List<ReplicaView> now = leadersView.get();
                if (!now.equals(listed) && now.stream().anyMatch(ReplicaView::standby)) {
                    list(folder, now);
                }
                listed = now;
            } catch (IOException | RuntimeException fault) {
                System.err.println(folder.resolve(ClusterFile.NAME) + " may give old roles: " + fault);
            } catch (InterruptedException stop) {
                return;
            }
        }
    }

    private static void list(Path folder, List<ReplicaView> replicas) throws IOException {
        try (FileChannel lock = FileChannel.open(
                folder.resolve(ClusterFile.LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            ClusterFile before = ClusterFile.read(folder);
            ClusterFile after = before;
            for (ReplicaView replica : replicas) {
                Node node = after.node(replica.name());
                after = after.with(node.withRole(roleOf(replica, node.role())));
            }
            if (!after.equals(before)) {
                Path draft = folder.resolve(ClusterFile.NAME + ".new");
                Documents.write(draft, after);
                Files.move(draft, folder.resolve(ClusterFile.NAME), StandardCopyOption.ATOMIC_MOVE);
            }
        }
    }

    private static String roleOf(ReplicaView replica, String listed) {
        if (!replica.standby()) {
            return Node.REPLICA;
        }
        if (replica.state() == ReplicaView.State.UP) {
            return replica.ailments().contains(ReplicaView.REPLACED) ? Node.REPLACED : Node.STANDBY;
        }
        return listed.equals(Node.REPLICA) ? Node.REPLACED : listed;
    }
}

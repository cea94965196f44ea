package dev.tollgate.peer.decider;

import dev.tollgate.console.ParentProcess;
import dev.tollgate.formats.Documents;
import dev.tollgate.server.Node;
import java.io.IOException;
import java.nio.file.Path;

/** Runs a node with a decider. Its arguments are the files of the node's configuration and of the {@link DeciderSettings}. */
public final class DeciderProcess {
    private DeciderProcess() {}

    public static void main(String[] args) throws IOException {
        ParentProcess.follow();
        DeciderSettings settings = Documents.read(Path.of(args[1]), DeciderSettings.class);
        try (Node node = Node.start(
                Path.of(args[0]),
                (config, mesh) -> Decider.start(config.name(), config.founding(), settings, mesh::sendToSite))) {
            node.stopped().join();
        }
    }
}

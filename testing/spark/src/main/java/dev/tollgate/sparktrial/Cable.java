package dev.tollgate.sparktrial;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.IOUtils;

/** A way to a node that can be cut for an exact time. A restart of the node can take longer than its callers wait. */
final class Cable {
    private final URI node;
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Set<Socket> callers = new HashSet<>();
    private final List<String> requests = new ArrayList<>();
    private boolean cut;

    Cable(String nodeUrl) throws IOException {
        node = URI.create(nodeUrl);
        start(() -> {
            try {
                while (true) {
                    join(listener.accept());
                }
            } catch (IOException fault) {
                fault.printStackTrace();
            }
        });
    }

    String url() {
        return "http://" + listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    }

    /** Resets every connection, and each new one until it is mended. Returns how many were open. */
    synchronized int cut() {
        cut = true;
        int open = callers.size();
        callers.forEach(IOUtils::closeQuietly);
        return open;
    }

    synchronized void mend() {
        cut = false;
    }

    /** The first line of each GET and HEAD since this was last asked. */
    synchronized List<String> takeRequests() {
        List<String> taken = List.copyOf(requests);
        requests.clear();
        return taken;
    }

    /** A caller waits for each answer, so a request begins a packet. */
    private synchronized void note(byte[] packet, int length) {
        String start = new String(packet, 0, Math.min(length, 1000), StandardCharsets.ISO_8859_1);
        if (start.startsWith("GET /") || start.startsWith("HEAD /")) {
            requests.add(start.lines().findFirst().orElseThrow());
        }
    }

    private synchronized void join(Socket caller) {
        try {
            caller.setSoLinger(true, 0);
            if (cut) {
                caller.close();
                return;
            }
            Socket callee = new Socket(node.getHost(), node.getPort());
            callers.add(caller);
            start(() -> copy(caller, callee));
            start(() -> copy(callee, caller));
        } catch (IOException down) {
            IOUtils.closeQuietly(caller);
        }
    }

    private void copy(Socket from, Socket to) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            byte[] packet = new byte[8192];
            for (int length; (length = from.getInputStream().read(packet)) >= 0; ) {
                note(packet, length);
                to.getOutputStream().write(packet, 0, length);
            }
        } catch (IOException broken) {
            // Both ends are closed, which is how each learns of it.
        }
        synchronized (this) {
            callers.remove(from);
        }
    }

    private static void start(Runnable work) {
        Thread thread = new Thread(work);
        thread.setDaemon(true);
        thread.start();
    }
}

package dev.tollgate.replica.raft.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Identity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ratis ignores an error while it closes a segment. That is safe only as long as the closing has nothing to write. */
@Timeout(60)
class SegmentRollTest {
    @Test
    void eachSegmentsLastEntryGetsAnOrdinarySyncBeforeTheSegmentIsClosed(@TempDir Path folder) throws Exception {
        Set<Long> synced = ConcurrentHashMap.newKeySet();
        CompletableFuture<Void> allQueued = new CompletableFuture<>();
        BaseStateMachine machine = new BaseStateMachine() {
            @Override
            public CompletableFuture<Void> flush(long index) {
                synced.add(index);
                return allQueued;
            }
        };
        DataFolder data = new DataFolder(folder, new Identity(Identity.FORMAT, "cluster", "eu"));
        RaftTuning smallSegments = new RaftTuning(1 << 20, 1, Duration.ZERO, 8 << 10);
        try (RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(folder.toFile())
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build()) {
            storage.initialize();
            try (RaftLog log = SegmentedRaftLog.newBuilder()
                    .setMemberId(RaftGroupMemberId.valueOf(RaftPeerId.valueOf("a"), RaftGroupId.randomId()))
                    .setStateMachine(machine)
                    .setStorage(storage)
                    .setProperties(RatisSettings.of(data, "127.0.0.1:1", smallSegments))
                    .build()) {
                log.open(RaftLog.INVALID_LOG_INDEX, entry -> {});
                var appends = LongStream.range(0, 100)
                        .mapToObj(index -> log.appendEntry(entry(index)))
                        .toList();
                allQueued.complete(null);
                appends.forEach(CompletableFuture::join);
            }
        }
        List<Long> lastEntries = Stream.of(folder.resolve("current").toFile().list())
                .filter(name -> name.matches("log_[0-9]+-[0-9]+"))
                .map(name -> Long.valueOf(name.substring(name.indexOf('-') + 1)))
                .toList();
        assertThat(lastEntries).hasSizeGreaterThan(10);
        assertThat(synced).containsAll(lastEntries);
        assertThat(synced).as("other entries share their syncs").hasSizeLessThan(50);
    }

    private static LogEntryProto entry(long index) {
        return LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(index)
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(new byte[1000])))
                .build();
    }
}

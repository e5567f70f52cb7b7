package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.consensus.LogEntry;
import org.branchgraph.raft.wal.Wal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryLogTest {
  private static final List<Member> VOTERS = List.of(MemberNames.member("[::1]:7401", 3));

  @TempDir Path folder;

  @Test
  void votesTruncationsAndVotersOutlastARestart() throws IOException {
    live(
        log -> {
          log.append(entry(1));
          log.append(LogEntry.newBuilder().setTerm(1).addAllVoters(VOTERS).build());
          log.append(
              LogEntry.newBuilder()
                  .setTerm(1)
                  .addVoters(Member.newBuilder().setNode("x:1"))
                  .build());
          log.saveVote(2, VOTERS.getFirst());
          log.truncateAfter(2);
          log.append(entry(2));
          log.compact(log.pointAt(1));
        });
    live(
        log -> {
          assertThat(List.of(log.term(), log.baseIndex(), log.lastIndex()))
              .containsExactly(2L, 1L, 3L);
          assertThat(log.vote()).isEqualTo(VOTERS.getFirst());
          assertThat(List.of(log.termAt(1), log.termAt(2), log.termAt(3)))
              .containsExactly(1L, 1L, 2L);
          assertThat(log.votersAt(3)).isEqualTo(VOTERS);
          assertThat(log.entry(3)).isEqualTo(entry(2));
        });
  }

  @Test
  void aTailThatASnapshotContradictsIsGoneThoughTheCrashCameBeforeItsTruncation()
      throws IOException {
    live(
        log -> {
          List.of(1, 1, 1).forEach(term -> log.append(entry(term)));
          log.ledger().update(state -> state.getSnapshotBuilder().setIndex(2).setTerm(5));
        });
    for (int start = 0; start < 2; start++) {
      live(log -> assertThat(List.of(log.lastIndex(), log.termAt(2))).containsExactly(2L, 5L));
    }
  }

  private void live(Consumer<EntryLog> life) throws IOException {
    try (Wal wal = new Wal(folder)) {
      EntryLog log = new EntryLog(new Ledger(1, wal, () -> 0), wal);
      wal.recover((position, record) -> log.replay(position, record.position(Integer.BYTES)));
      log.finishReplay();
      life.accept(log);
      wal.sync(log.promise().position());
    }
  }

  private static LogEntry entry(long term) {
    return LogEntry.newBuilder()
        .setTerm(term)
        .setData(ByteString.copyFromUtf8("in " + term))
        .build();
  }
}

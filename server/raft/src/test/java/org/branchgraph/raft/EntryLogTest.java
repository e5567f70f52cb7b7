package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.lang.management.LockInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.branchgraph.raft.consensus.LogEntry;
import org.branchgraph.raft.consensus.LogPoint;
import org.branchgraph.raft.consensus.VoterFields;
import org.branchgraph.raft.format.Configuration;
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
          assertThat(log.votersAt(3).all()).isEqualTo(VOTERS);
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

  /** Release 0.1.0 kept entries below its mark, and named the former voters beside the new ones. */
  @Test
  void aLogOfTheFirstReleaseOpensAtItsMarkWithTheNewVotersOfAJointChange() throws IOException {
    UnknownFieldSet formerVoters =
        UnknownFieldSet.newBuilder()
            .addField(
                5,
                UnknownFieldSet.Field.newBuilder()
                    .addLengthDelimited(ByteString.copyFromUtf8("x:1:1"))
                    .build())
            .build();
    Configuration.Builder joint =
        Configuration.newBuilder()
            .addAllVoters(MemberNames.of(VOTERS))
            .setUnknownFields(formerVoters);
    live(
        log -> {
          List.of(1, 1, 1).forEach(term -> log.append(entry(term)));
          ByteBuffer header = ByteBuffer.allocate(17).putLong(4).putLong(1).put((byte) 3).flip();
          log.ledger()
              .append(GroupLedger.ENTRY, header, ByteBuffer.wrap(joint.build().toByteArray()));
          log.ledger()
              .update(
                  state -> state.getSnapshotBuilder().setIndex(2).setTerm(1).addVoters("x:1:1"));
        });
    live(
        log -> {
          assertThat(List.of(log.baseIndex(), log.lastIndex())).containsExactly(2L, 4L);
          assertThat(log.votersAt(3).all()).containsExactly(MemberNames.member("x:1", 1));
          assertThat(log.votersAt(4).all()).isEqualTo(VOTERS);
        });
  }

  @Test
  void aReplacementOutlivesARestartInAnEntryAndInTheMark() throws IOException {
    Voters joint = Voters.of(VOTERS).replacing(VOTERS.getFirst(), MemberNames.member("x:1", 1));
    live(log -> log.append(VoterFields.entry(joint).setTerm(1).build()));
    live(
        log -> {
          assertThat(log.votersAt(log.lastIndex())).isEqualTo(joint);
          log.compact(log.pointAt(log.lastIndex()));
        });
    live(
        log -> {
          assertThat(log.baseIndex()).isEqualTo(log.lastIndex());
          assertThat(log.votersAt(log.baseIndex())).isEqualTo(joint);
        });
  }

  @Test
  void theVotersOfAReplacedLogDoNotOutliveASnapshot() throws IOException {
    live(
        log -> {
          log.append(entry(1));
          log.append(
              LogEntry.newBuilder().setTerm(1).addVoters(MemberNames.member("x:1", 1)).build());
          log.reset(
              LogPoint.newBuilder().setIndex(1).setTerm(2).addAllVoters(VOTERS).build(),
              state -> {});
          log.append(entry(2));
          assertThat(log.votersAt(2).all()).isEqualTo(VOTERS);
        });
    live(log -> assertThat(log.votersAt(2).all()).isEqualTo(VOTERS));
  }

  @Test
  void foundingASplitsChildKeepsTheTermAndTheVoteThatItHasCast() throws IOException {
    live(
        log -> {
          log.saveVote(5, VOTERS.getFirst());
          RecordingMachine child = new RecordingMachine(1, new MemoryStore(), VOTERS);
          child.found();
          assertThat(MemberStartup.of(log, VOTERS.getFirst(), child, null, null))
              .isEqualTo(MemberStartup.FOUNDED);
        });
    live(
        log -> {
          assertThat(log.term()).isEqualTo(5);
          assertThat(log.vote()).isEqualTo(VOTERS.getFirst());
        });
  }

  @Test
  void aVoteAsksForASync() throws IOException {
    live(
        log -> {
          log.saveVote(2, VOTERS.getFirst());
          assertThat(log.isPromising()).isTrue();
        });
  }

  @Test
  void aTailThatFewerEntriesReplacedStaysAwayAfterARestart() throws IOException {
    live(
        log -> {
          List.of(1, 1, 1, 1).forEach(term -> log.append(entry(term)));
          log.truncateAfter(1);
          log.append(entry(2));
        });
    live(log -> assertThat(List.of(log.lastIndex(), log.termAt(2))).containsExactly(2L, 2L));
  }

  @Test
  void aCommitOfAnotherTermSaysNothingAboutTheEntriesThatACrashLeft() throws IOException {
    live(
        log -> {
          List.of(1, 1, 1).forEach(term -> log.append(entry(term)));
          log.ledger().noteCommitted(5, 1);
          assertThat(log.knownCommitted()).isEqualTo(3);
          log.ledger().noteCommitted(5, 2);
          assertThat(log.knownCommitted()).isZero();
        });
  }

  @Test
  void aStartingMemberThatWaitsForTheLogLeavesTheLedgerToACheckpoint() throws IOException {
    live(
        log -> {
          Thread starting = new Thread(log::knownCommitted);
          // A checkpoint holds the log while it asks for the ledger.
          synchronized (log) {
            starting.start();
            while (starting.isAlive() && !waitsFor(log, starting)) {
              Thread.yield();
            }
            assertThat(infoOf(starting).getLockedMonitors()).isEmpty();
          }
        });
  }

  private static boolean waitsFor(Object monitor, Thread thread) {
    LockInfo lock = infoOf(thread).getLockInfo();
    return lock != null && lock.getIdentityHashCode() == System.identityHashCode(monitor);
  }

  private static ThreadInfo infoOf(Thread thread) {
    return ManagementFactory.getThreadMXBean()
        .getThreadInfo(new long[] {thread.threadId()}, true, false)[0];
  }

  private void live(Consumer<EntryLog> life) throws IOException {
    try (Wal wal = new Wal(folder)) {
      EntryLog log = new EntryLog(new GroupLedger(1, wal, () -> 0), wal);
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

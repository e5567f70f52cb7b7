package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.raft.wal.Wal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The calls that the library makes only when its threads race. */
class EntryLogTest {
  @TempDir Path folder;

  @Test
  void onlyADroppedEntryHasAStandIn() throws IOException {
    try (Wal wal = new Wal(folder)) {
      EntryLog log = recover(wal);
      log.appendEntries(List.of(entry(1, 1), entry(2, 1), entry(3, 1)));
      log.truncatePrefix(3);

      assertThat(log.getFirstLogIndex()).isEqualTo(3);
      assertThat(log.getEntry(1).getId()).isEqualTo(new LogId(1, EntryLog.DROPPED_TERM));
      assertThat(log.held(1)).isNull();
      assertThat(log.getEntry(3)).isEqualTo(entry(3, 1));
      assertThat(log.getEntry(4)).isNull();
    }
  }

  @Test
  void aTermIsDurableWithItsFirstEntry() throws IOException {
    try (Wal wal = new Wal(folder)) {
      EntryLog log = recover(wal);
      log.ledger().update(state -> state.setTerm(1).setVote("earlier"));
      log.appendEntry(entry(1, 1));
      assertThat(log.ledger().state().getVote()).isEqualTo("earlier");
      log.appendEntry(entry(2, 2));
    }
    try (Wal wal = new Wal(folder)) {
      var state = recover(wal).ledger().state();
      assertThat(state.getTerm()).isEqualTo(2);
      assertThat(state.getVote()).isEmpty();
    }
  }

  private static EntryLog recover(Wal wal) throws IOException {
    EntryLog log = new EntryLog(1, wal, new Alarm(new Unexpected()));
    wal.recover((position, record) -> log.replay(position, record.position(Integer.BYTES)));
    log.finishReplay();
    return log;
  }

  private static LogEntry entry(long index, long term) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.wrap(new byte[] {(byte) index}));
    return entry;
  }

  private static final class Unexpected implements RaftReplication.Alarms {
    @Override
    public void outdated(String evidence) {
      throw new AssertionError(evidence);
    }

    @Override
    public void failed(Throwable cause) {
      throw new AssertionError(cause);
    }
  }
}

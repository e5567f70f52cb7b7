package org.branchgraph.files.plan;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.ImportMarks;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LogRequest;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BulkLoads;
import org.branchgraph.client.ConflictException;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.Progress;
import org.branchgraph.files.Retry;
import org.branchgraph.files.parts.PartLoad;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadAttempts;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.SoleSender;
import org.branchgraph.pump.Workers;

/**
 * The commits of one import, over all its runs. Each is marked with the stamp at which the import
 * began to write. Until it ends, a tag that is named after the files' bytes and their meaning holds
 * that stamp for the next run. Any thread may commit.
 */
public final class ImportCommits {
  /** The commits lie above the first stamp, and the last of them has the second. */
  public record Range(long before, long last) {}

  private final Branch branch;
  private final String message;
  private final String tag;
  private final boolean isResumed;
  private final boolean replacesAll;
  private final AtomicLong last = new AtomicLong();
  private long began;
  private boolean mayHaveLoaded;

  public ImportCommits(Branch branch, ImportOptions options) throws IOException {
    Hasher files = Hashing.farmHashFingerprint64().newHasher();
    InputFile.all(options, new HashSet<>()).stream()
        .map(InputFile::checksum)
        .sorted()
        .forEach(files::putUnencodedChars);
    files.putUnencodedChars(options.meaning());
    this.branch = branch;
    this.message = options.message;
    this.replacesAll = options.existing == ImportOptions.Existing.REPLACE_ALL;
    this.tag = "unfinished-import-of-" + files.hash();
    this.began = Retry.patiently(this::tagged);
    this.isResumed = began != 0;
  }

  /** Empty until some run is about to write. */
  public synchronized OptionalLong began() {
    return began == 0 ? OptionalLong.empty() : OptionalLong.of(began);
  }

  /** Commits the work once, through conflicts and failing nodes. It may be run several times. */
  void commit(Isolation isolation, Consumer<Transaction> work) {
    Branch marked = marked();
    Retry.once(() -> marked.run(isolation, transaction -> finish(transaction, work)), this::note);
  }

  /** The same in a strong transaction, but returns false after a conflict. */
  boolean tryCommit(Consumer<Transaction> work) {
    Branch marked = marked();
    return Retry.once(
        () -> {
          try (Transaction transaction = marked.transaction(Isolation.STRONG)) {
            return finish(transaction, work);
          } catch (ConflictException e) {
            return false;
          }
        },
        this::note);
  }

  /**
   * Writes the rows as one commit, or throws. False, with no row sent, if the branch must get
   * commits.
   */
  boolean load(LoadSpool rows, Progress progress) {
    marked();
    BulkLoad load = bulkLoad();
    Supplier<LoadState> sending =
        () -> {
          progress.note("loading by files; the branch takes no commits until that has ended");
          progress.begin("bytes sent", rows.bytes());
          return load.send(rows, Workers.threads(PartLoad.CALLS_AT_ONCE), progress::add);
        };
    var sender = new SoleSender(load, rows, markedMessage(), sending);
    try {
      LoadAttempts.Ending ending = LoadAttempts.run(sender, progress::note);
      return switch (ending.outcome()) {
        case COMMITTED -> note(ending.state().getStamp());
        case DECLINED -> false;
        case UNDONE -> throw BulkLoads.failure(ending.state().getRefusal());
      };
    } catch (AlreadyExistsException anotherImportLoads) {
      throw new ConflictException(anotherImportLoads.getMessage());
    } finally {
      mayHaveLoaded |= sender.isInDoubt();
    }
  }

  /** The load of an interrupted run keeps the branch from being read. */
  public void endEarlierLoad() {
    try {
      if (isResumed) {
        bulkLoad().undo();
      }
    } catch (NotFoundException e) {
      // That run had none.
    }
  }

  private synchronized BulkLoad bulkLoad() {
    return BulkLoads.into(branch, tag + " " + began);
  }

  /** Call it after the last commit. The range is empty if the import has written nothing. */
  public Range end(Consumer<String> untag) {
    if (began().isEmpty()) {
      long now = Retry.patiently(branch::latestStamp);
      return new Range(now, now);
    }
    long before = began().orElseThrow();
    var range = new Range(before, Retry.patiently(() -> lastInLog(before)));
    untag.accept(tag);
    return range;
  }

  /** Leaves no tag behind for an import whose load, or whose first commits, were all refused. */
  public void endIfUnwritten(Consumer<String> untag) {
    if (!isResumed && began().isPresent() && last.get() == 0 && !mayHaveLoaded) {
      untag.accept(tag);
    }
  }

  /** The last commit may be an earlier run's, and a transaction without edits makes none. */
  private long lastInLog(long before) {
    try {
      return branch
          .log(LogRequest.newBuilder().setSince(before).setUntil(last.get()).build())
          .filter(commit -> commit.getImportBegan() == before)
          .map(CommitInfo::getStamp)
          .findFirst()
          .orElse(before);
    } catch (ExpiredException outlastedTheLog) {
      return last.get() == 0 ? branch.latestStamp() : last.get();
    }
  }

  private boolean finish(Transaction transaction, Consumer<Transaction> work) {
    work.accept(transaction);
    return note(transaction.commit());
  }

  private boolean note(long stamp) {
    last.accumulateAndGet(stamp, Math::max);
    return true;
  }

  private synchronized Branch marked() {
    while (began == 0) {
      try {
        began = Retry.patiently(() -> branch.tag(tag));
      } catch (AlreadyExistsException e) {
        began =
            Retry.patiently(this::tagged); // An earlier try, or the same import elsewhere, made it.
      }
    }
    return branch.withMessage(markedMessage());
  }

  private synchronized String markedMessage() {
    return replacesAll
        ? ImportMarks.markedAsReplacingAll(message, began)
        : ImportMarks.marked(message, began);
  }

  private long tagged() {
    return branch.tags().getOrDefault(tag, 0L);
  }
}

package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.WRONG_REPLICA;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Batcher;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/** A member of the catalog's replicated group. It lives on the control lane. */
public final class CatalogMachine implements StateMachine {
  public static final int GROUP = 0;

  private static final int VERDICTS_KEPT = 10_000;
  private static final byte PROGRESS = 'p';
  private static final byte VERDICTS = 'o';

  private final Lane lane;
  private final Store store;
  private final StoredCatalog ledger;
  private final Bulletin bulletin;
  private final Runnable onLead;
  private final Batcher<Amendment, Done> proposals;
  private final LinkedHashMap<Long, StoredVerdict> verdicts = new LinkedHashMap<>();
  private CatalogProgress progress = CatalogProgress.getDefaultInstance();
  private @Nullable ReplicatedLog log;
  private Promise<Done> proposed = Promise.of(DONE);

  /** 0 unless this member leads. */
  private long term;

  private @Nullable String leader;

  CatalogMachine(Lane lane, Store store, Runnable onLead) {
    this.onLead = onLead;
    this.lane = lane;
    this.store = store;
    ledger = new StoredCatalog(store, GROUP);
    bulletin = new Bulletin(lane, ledger);
    proposals = new Batcher<>(lane, this::propose);
    loadProgress();
  }

  /** Writes the state from which a new cluster's catalog starts. */
  public static void found(Store store, Delta first, Shard group) {
    CatalogProgress start =
        CatalogProgress.newBuilder()
            .setAppliedIndex(Replication.FOUNDING_INDEX)
            .setFoundedAs(group)
            .build();
    found(store, first, start);
  }

  static void found(Store store, Delta first, CatalogProgress start) {
    Batch batch = new Batch();
    batch.put(Column.META, KeyRange.metaKey(GROUP, PROGRESS), start.toByteArray());
    new StoredCatalog(store, GROUP).apply(first, batch);
  }

  static CatalogProgress progressIn(Store store) {
    byte[] stored = store.get(Column.META, KeyRange.metaKey(GROUP, PROGRESS));
    return Protos.parse(CatalogProgress.parser(), stored == null ? new byte[0] : stored);
  }

  private void loadProgress() {
    progress = progressIn(store);
    verdicts.clear();
    store.forEachValue(
        KeyRange.ofKind(GROUP, VERDICTS),
        value -> {
          StoredVerdict verdict = Protos.parse(StoredVerdict.parser(), value);
          verdicts.put(verdict.getId(), verdict);
        });
  }

  void start(Function<StateMachine, ReplicatedLog> opener) {
    log = opener.apply(this);
  }

  public ReplicatedLog log() {
    return Invariants.present(log, "an open log");
  }

  /** The term in which this member leads, or 0. */
  public long term() {
    return term;
  }

  public @Nullable String leader() {
    return leader;
  }

  /** Answers when there is news, or after a while. */
  CatalogAnswer poll(CatalogQuestion question) {
    requireLeading(question);
    return bulletin.poll(question);
  }

  /** Answers once it has logged the question's amendment, or else has proved that it leads. */
  CatalogAnswer settle(CatalogQuestion question) {
    requireLeading(question);
    if (question.hasAmendment()) {
      proposals.submit(question.getAmendment()).await();
    } else {
      log().confirmLead().await();
    }
    StoredVerdict verdict = verdicts.get(question.getAmendment().getId());
    return ledger
        .answer(question)
        .setVerdict(verdict == null ? Verdict.FORGOTTEN : verdict.getVerdict())
        .build();
  }

  private void requireLeading(CatalogQuestion question) {
    requireLeading();
    ledger.requireSameCluster(question);
  }

  private void requireLeading() {
    if (term == 0) {
      throw WRONG_REPLICA.because("this node does not lead the catalog");
    }
  }

  private Done propose(List<Amendment> amendments) {
    requireLeading();
    CatalogEntry entry = CatalogEntry.newBuilder().addAllAmendments(amendments).build();
    Promise<Done> applied = new Promise<>();
    proposed = applied;
    log().propose(term, entry.toByteArray());
    log().spread();
    return applied.await();
  }

  @Override
  public void apply(long index, ByteString entry) {
    // An entry takes several writes. If a crash replays it, the verdicts keep it from acting twice.
    Protos.parse(CatalogEntry.parser(), entry).getAmendmentsList().forEach(this::judge);
    progress = progress.toBuilder().setAppliedIndex(index).build();
    Batch batch = new Batch();
    storeProgress(batch);
    store.write(batch);
    proposed.complete(DONE);
  }

  private void judge(Amendment amendment) {
    if (!isNew(amendment)) {
      return;
    }
    boolean holds = holds(amendment, ledger.current());
    Delta delta = deltaOf(amendment, holds, ledger.current());
    Batch batch = new Batch();
    remember(
        StoredVerdict.newBuilder()
            .setId(amendment.getId())
            .setVerdict(holds ? Verdict.APPLIED : Verdict.OUTDATED)
            .setVersion(delta.getVersion())
            .build(),
        batch);
    ledger.apply(delta, batch);
    bulletin.announce();
  }

  /** See {@link Successions#foresee}. */
  Delta foresee(List<byte[]> entries, Delta committed) {
    CatalogSnapshot catalogSnapshot = ledger.current();
    Set<Long> judged = new HashSet<>();
    for (byte[] entry : entries) {
      for (Amendment amendment : Protos.parse(CatalogEntry.parser(), entry).getAmendmentsList()) {
        if (isNew(amendment) && judged.add(amendment.getId())) {
          Delta delta = deltaOf(amendment, holds(amendment, catalogSnapshot), catalogSnapshot);
          catalogSnapshot = catalogSnapshot.with(delta.getVersion(), delta.getChangesList());
          if (catalogSnapshot.version() == committed.getVersion()
              && !catalogSnapshot.whole().equals(committed)) {
            return committed;
          }
        }
      }
    }
    return catalogSnapshot.version() > committed.getVersion() ? catalogSnapshot.whole() : committed;
  }

  private boolean isNew(Amendment amendment) {
    return !verdicts.containsKey(amendment.getId())
        && amendment.getBase() >= progress.getForgotten();
  }

  private static Delta deltaOf(Amendment amendment, boolean holds, CatalogSnapshot before) {
    long version = before.version() + 1;
    Delta.Builder delta = Delta.newBuilder().setBase(version - 1).setVersion(version);
    if (holds) {
      amendment
          .getChangesList()
          .forEach(row -> delta.addChanges(row.toBuilder().setVersion(version)));
    }
    return delta.build();
  }

  private static boolean holds(Amendment amendment, CatalogSnapshot catalogSnapshot) {
    return amendment.getGuardsList().stream()
        .allMatch(guard -> holds(guard, amendment, catalogSnapshot));
  }

  private static boolean holds(Guard guard, Amendment amendment, CatalogSnapshot catalogSnapshot) {
    Collection<CatalogRow> rows = catalogSnapshot.covered(guard.getPath(), guard.getPrefix());
    return rows.size() == guard.getRows()
        && rows.stream().allMatch(row -> row.version <= amendment.getBase());
  }

  private void remember(StoredVerdict verdict, Batch batch) {
    verdicts.put(verdict.getId(), verdict);
    batch.put(Column.META, keyOf(verdict), verdict.toByteArray());
    if (verdicts.size() > VERDICTS_KEPT) {
      StoredVerdict oldest = verdicts.pollFirstEntry().getValue();
      batch.delete(Column.META, keyOf(oldest));
      progress = progress.toBuilder().setForgotten(oldest.getVersion()).build();
      storeProgress(batch);
    }
  }

  private void storeProgress(Batch batch) {
    batch.put(Column.META, KeyRange.metaKey(GROUP, PROGRESS), progress.toByteArray());
  }

  private static byte[] keyOf(StoredVerdict verdict) {
    return KeyRange.metaKey(GROUP, VERDICTS, Longs.toByteArray(verdict.getVersion()));
  }

  @Override
  public long appliedIndex() {
    return progress.getAppliedIndex();
  }

  @Override
  public List<Member> founders() {
    return progress.getFoundedAs().getMembersList();
  }

  @Override
  public void lead(long newTerm) {
    follow(null);
    term = newTerm;
    lane.execute(onLead);
  }

  @Override
  public void follow(@Nullable String node) {
    term = 0;
    leader = node;
    proposed.fail(NO_REPLY.because("the catalog's leader has changed"));
  }

  @Override
  public List<KeyRange> ranges() {
    return List.of(KeyRange.ofGroup(GROUP));
  }

  @Override
  public void restoring() {
    follow(leader);
  }

  @Override
  public void restored() {
    ledger.load();
    loadProgress();
  }
}

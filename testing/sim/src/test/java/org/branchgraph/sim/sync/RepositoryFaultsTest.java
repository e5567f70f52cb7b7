package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.branchgraph.backup.Backup;
import org.branchgraph.backup.ObjectStore;
import org.branchgraph.backup.Repository;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever goes wrong with a repository, its last good backup stays, and is the one restored. */
class RepositoryFaultsTest {
  /** By then every file of the test is old. */
  private static final Instant LATER = Instant.parse("2200-01-01T00:00:00Z");

  @TempDir private Path dir;

  private void play(BiConsumer<Site, ObjectStore> script) {
    Seeds.run(
        1,
        world ->
            script.accept(
                new Site(world, SimSpec.of(1)),
                ObjectStore.at(dir.resolve("seed" + world.seed()).toString(), null)));
  }

  private static Repository repository(Site site, ObjectStore store) {
    return new Repository(store, site.workers, () -> LATER);
  }

  private static Backup backUp(Site site, ObjectStore store, boolean full) {
    Repository repository =
        new Repository(
            store, site.workers, () -> Instant.ofEpochMilli(site.world.unixMicros() / 1000));
    Pump pump = new Pump(site.client.remote(), site.workers);
    long stamp =
        repository
            .backUp(pump, full ? Instant.MAX : Instant.MIN, moved -> {})
            .manifest()
            .getStamp();
    return repository.list().stream().filter(each -> each.stamp() == stamp).findAny().orElseThrow();
  }

  private static Site restore(Site site, ObjectStore store, Backup backup) {
    Site heir =
        new Site(site.world, SimSpec.of(1).named("heir" + site.world.random().nextInt(1 << 30)));
    repository(heir, store).restore(backup).into(heir.client.remote(), heir.workers, moved -> {});
    return heir;
  }

  @Test
  void backupsGoOnWhileTheOnlyBranchIsBeingLoaded() {
    play(
        (site, store) -> {
          BulkLoad load = LoadByFilesTest.begin(site);
          List<LoadSpool> rows = LoadByFilesTest.spool(LoadByFilesTest.rows(site.world), 1);
          LoadByFilesTest.send(site, load, rows.getFirst());
          backUp(site, store, false);
          backUp(site, store, false);
          Site early = restore(site, store, backUp(site, store, false));
          assertThat(early.graph("main").entities()).containsOnlyKeys("root");

          LoadByFilesTest.committed(LoadByFilesTest.commit(load, rows));

          Site late = restore(site, store, backUp(site, store, false));
          assertThat(late.graph("main")).isEqualTo(site.graph("main"));
          assertThat(repository(site, store).verify()).isEmpty();
        });
  }

  private static String keyOf(ObjectStore store, String prefix, Backup backup) {
    return store.list(prefix).stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> key.contains(backup.id()))
        .sorted()
        .findFirst()
        .orElseThrow();
  }

  /** Stands between a command and its store. A call reads like "list indexes/". */
  private interface Fault {
    Object answer(String call, Callable<Object> real) throws Exception;
  }

  private static ObjectStore with(ObjectStore store, Fault fault) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (proxy, method, arguments) -> {
              try {
                return fault.answer(
                    method.getName() + " " + (arguments == null ? "" : arguments[0]),
                    () -> method.invoke(store, arguments));
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @Test
  void aListingThatComesBackEmptyRemovesNothing() {
    play(
        (site, store) -> {
          backUp(site, store, true);
          for (int emptyListing : List.of(1, 2, 3)) {
            AtomicInteger listings = new AtomicInteger();
            Fault empty =
                (call, real) ->
                    call.equals("list indexes/") && listings.incrementAndGet() == emptyListing
                        ? List.of()
                        : real.call();

            repository(site, with(store, empty)).removeBefore(Instant.MIN);

            assertThat(repository(site, store).verify()).as("damage").isEmpty();
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aDamagedIndexAdmitsTheOwnerAndNoOtherCluster(int chains) {
    play(
        (site, store) -> {
          IntStream.range(0, chains).forEach(i -> backUp(site, store, true));
          store.put(
              keyOf(store, "indexes/", repository(site, store).list().getLast()), new byte[9]);
          Site other = new Site(site.world, SimSpec.of(1).named("other"));

          assertThatThrownBy(() -> backUp(other, store, false))
              .hasMessageContaining("another cluster");
          assertThat(backUp(site, store, false).isFull()).isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"get indexes/", "list chunks/"})
  void aStoreThatFailsToAnswerDoesNotEndTheChain(String failing) {
    play(
        (site, store) -> {
          backUp(site, store, true);
          AtomicBoolean isDown = new AtomicBoolean(true);
          ObjectStore faulty =
              with(
                  store,
                  (call, real) -> {
                    if (call.startsWith(failing) && isDown.getAndSet(false)) {
                      throw new UncheckedIOException(new IOException("status 500"));
                    }
                    return real.call();
                  });

          assertThatThrownBy(() -> backUp(site, faulty, false))
              .hasMessageContainingAll("status 500", "--full");
          assertThat(backUp(site, faulty, false).isFull()).isFalse();
          isDown.set(true);
          assertThat(backUp(site, faulty, true).isFull()).isTrue();
        });
  }

  @Test
  void aSoundChainStaysWhileTheNewerOneIsDamaged() {
    play(
        (site, store) -> {
          site.populate("main", "r", 3);
          Backup sound = backUp(site, store, true);
          String key = keyOf(store, "chunks/", backUp(site, store, true));
          byte[] bytes = store.get(key);
          bytes[bytes.length - 1] ^= 1;
          store.put(key, bytes);
          backUp(site, store, false);

          Throwable refusal =
              catchThrowable(() -> repository(site, store).removeBefore(Instant.MAX));

          assertThat(repository(site, store).list()).as("backups").contains(sound);
          assertThat(refusal).hasMessageContaining(key + " is damaged");
          assertThat(restore(site, store, sound).graph("main")).isEqualTo(site.graph("main"));
          Backup fresh = backUp(site, store, true);
          repository(site, store).removeBefore(Instant.MAX);
          assertThat(repository(site, store).list()).containsExactly(fresh);
        });
  }

  /**
   * The late backup lists itself just before the remover's first deletion, which is its last act.
   */
  @Test
  void aBackupThatRacesADyingRemoverFailsOrRestores() {
    play(
        (site, store) -> {
          backUp(site, store, true);
          AtomicBoolean uploaded = new AtomicBoolean();
          AtomicBoolean deleting = new AtomicBoolean();
          Fault slow =
              (call, real) -> {
                if (call.startsWith("put indexes/")) {
                  uploaded.set(true);
                  await(site, deleting);
                }
                return real.call();
              };
          AtomicBoolean confirmed = new AtomicBoolean();
          var late =
              site.world
                  .lane()
                  .start(
                      () ->
                          confirmed.set(
                              catchThrowable(() -> backUp(site, with(store, slow), false))
                                  == null));
          await(site, uploaded);
          backUp(site, store, true);
          Fault fatal =
              (call, real) -> {
                if (call.startsWith("delete indexes/")) {
                  deleting.set(true);
                  late.settle();
                  real.call();
                  throw new IllegalStateException("the command died");
                }
                return real.call();
              };

          assertThatThrownBy(() -> repository(site, with(store, fatal)).removeBefore(Instant.MAX))
              .hasMessage("the command died");

          assertThat(repository(site, store).list()).as("backups").hasSize(confirmed.get() ? 3 : 1);
        });
  }

  @Test
  void aClusterThatWasRestoredForADrillDoesNotBuryLaterBackups() {
    play(
        (live, store) -> {
          Site drill = restore(live, store, backUp(live, store, true));
          live.world.sleep(2000);
          Backup later = backUp(live, store, false);

          assertThatThrownBy(() -> backUp(drill, store, false)).hasMessageContaining("--take-over");
          assertThat(backUp(live, store, false).since()).isEqualTo(later.stamp());
          Pump insisting = new Pump(drill.client.remote(), drill.workers, true);
          repository(drill, store).backUp(insisting, Instant.MIN, moved -> {});
          assertThat(repository(drill, store).list()).hasSize(4);
        });
  }

  @Test
  void aSecondRestoreOfTheOriginalGoesOnWithTheRepository() {
    play(
        (site, store) -> {
          Backup good = backUp(site, store, true);
          Site first = restore(site, store, good);
          backUp(first, store, false);
          site.world.sleep(2000);
          Site second = restore(site, store, good);

          Backup last = backUp(second, store, false);

          assertThatThrownBy(() -> backUp(first, store, false)).hasMessageContaining("--take-over");
          repository(second, store).removeBefore(Instant.MAX);
          assertThat(repository(second, store).list()).containsExactly(last);
        });
  }

  @Test
  void backupsGoOnFromTheNewestFullOne() {
    play(
        (site, store) -> {
          backUp(site, store, true);
          Fault overtaken =
              (call, real) -> {
                if (call.startsWith("put indexes/")) {
                  backUp(site, store, false);
                }
                return real.call();
              };
          Backup full = backUp(site, with(store, overtaken), true);

          assertThat(backUp(site, store, false).since()).as("base").isEqualTo(full.stamp());
        });
  }

  @Test
  void aDrillThatBacksUpFirstIsDisputedUntilOneClusterTakesOver() {
    play(
        (live, store) -> {
          Backup real = backUp(live, store, true);
          String saved = live.digest("main");
          Site drill = restore(live, store, real);
          drill.populate("main", "drilled", 1);
          live.populate("main", "later", 1);
          Backup trial = backUp(drill, store, false);
          Repository repository = repository(live, store);
          assertThat(repository.rivalOf(trial)).isEmpty();

          assertThatThrownBy(() -> backUp(live, store, false)).hasMessageContaining("--take-over");
          assertThat(repository.rivalOf(backUp(drill, store, true))).contains(real);
          assertThat(repository.rivalOf(real)).isEmpty();
          assertThat(restore(live, store, real).digest("main")).isEqualTo(saved);

          takeOver(live, store);
          assertThatThrownBy(() -> backUp(drill, store, false)).hasMessageContaining("--take-over");
          assertThat(repository.rivalOf(backUp(live, store, false))).isEmpty();
          assertThat(repository.rivalOf(trial)).contains(real);
          assertThat(restore(live, store, repository.list().getLast()).digest("main"))
              .isEqualTo(live.digest("main"));
        });
  }

  @Test
  void soIsOneThatComesBeforeTheRealRecovery() {
    play(
        (lost, store) -> {
          Backup real = backUp(lost, store, true);
          Site heir = restore(lost, store, real);
          Backup trial = backUp(restore(lost, store, real), store, false);

          assertThatThrownBy(() -> backUp(heir, store, false)).hasMessageContaining("--take-over");
          assertThat(repository(heir, store).rivalOf(trial)).contains(real);
          takeOver(heir, store);
          assertThat(repository(heir, store).rivalOf(backUp(heir, store, false))).isEmpty();
        });
  }

  @Test
  void aRefusedDrillDisputesNothingOfItsOriginal() {
    play(
        (live, store) -> {
          Site drill = restore(live, store, backUp(live, store, true));
          backUp(live, store, true);

          assertThatThrownBy(() -> backUp(drill, store, false)).hasMessageContaining("--take-over");
          assertThat(repository(live, store).rivalOf(backUp(live, store, true))).isEmpty();
        });
  }

  @Test
  void aTakeOverWithoutARefusalBeforeItDisputesTheDrillsBackupsToo() {
    play(
        (live, store) -> {
          Backup real = backUp(live, store, true);
          Backup trial = backUp(restore(live, store, real), store, false);
          takeOver(live, store);

          assertThat(repository(live, store).rivalOf(trial)).contains(real);
          assertThat(repository(live, store).rivalOf(backUp(live, store, false))).isEmpty();
        });
  }

  @Test
  void aTakeOverEndsTheDisputeForItsClustersEarlierBackups() {
    play(
        (old, store) -> {
          Backup last = backUp(old, store, true);
          Site heir = restore(old, store, last);
          Backup early = backUp(heir, store, false);
          assertThatThrownBy(() -> backUp(old, store, false)).hasMessageContaining("--take-over");
          takeOver(heir, store);
          assertThat(repository(heir, store).rivalOf(early)).isEmpty();

          takeOver(old, store);
          assertThat(repository(old, store).rivalOf(early)).contains(last);
        });
  }

  private static void takeOver(Site site, ObjectStore store) {
    repository(site, store)
        .backUp(new Pump(site.client.remote(), site.workers, true), Instant.MIN, moved -> {});
  }

  @Test
  void aFailedBackupStillShowsThatTheIndexBeforeItIsMissing() {
    play(
        (site, store) -> {
          backUp(site, store, true);
          String newest = keyOf(store, "indexes/", backUp(site, store, false));
          Fault losing =
              (call, real) -> {
                if (call.startsWith("put indexes/")) {
                  store.delete(newest);
                }
                return real.call();
              };
          assertThatThrownBy(() -> backUp(site, with(store, losing), false))
              .hasMessageContaining("run it again");
          Backup last = repository(site, store).listWithBroken().getLast();
          assertThatThrownBy(() -> restore(site, store, last))
              .hasMessageContaining("whose index is missing");
        });
  }

  /** The late backup plans while the full one is unlisted, and its index arrives last of all. */
  @Test
  void aBackupThatLostARaceWithARemoverDoesNotStopARestore() {
    play(
        (site, store) -> {
          backUp(site, store, true);
          List<Callable<Object>> underWay = new ArrayList<>();
          Fault slow =
              (call, real) -> call.startsWith("put indexes/") ? underWay.add(real) : real.call();
          Fault overtaken =
              (call, real) -> {
                if (call.startsWith("put indexes/")) {
                  assertThatThrownBy(() -> backUp(site, with(store, slow), false))
                      .hasMessageContaining("run it again");
                }
                return real.call();
              };
          backUp(site, with(store, overtaken), true);
          repository(site, store).removeBefore(Instant.MAX);
          assertThat(catchThrowable(underWay.getFirst()::call)).isNull();

          Site heir = restore(site, store, repository(site, store).listWithBroken().getLast());

          assertThat(heir.graph("main")).isEqualTo(site.graph("main"));
        });
  }

  @Test
  void aChainThatWasMadeUnderASlowClockIsNotOldForThat() {
    play(
        (site, store) -> {
          Pump pump = new Pump(site.client.remote(), site.workers);
          new Repository(store, site.workers, () -> Instant.EPOCH)
              .backUp(pump, Instant.MAX, moved -> {});
          Instant yesterday = backUp(site, store, true).time().minus(Duration.ofDays(1));
          assertThat(repository(site, store).removeBefore(yesterday)).isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupKeepsItsChunksWhileItsIndexIsAway(boolean isBuiltOn) {
    play(
        (site, store) -> {
          String key = keyOf(store, "indexes/", backUp(site, store, true));
          if (isBuiltOn) {
            backUp(site, store, false);
          }
          byte[] index = store.get(key);
          store.delete(key);

          backUp(site, store, false);
          repository(site, store).removeBefore(Instant.EPOCH);
          store.put(key, index);
          assertThat(repository(site, store).verify()).as("damage").isEmpty();
        });
  }

  @Test
  void aChainEndsBeforeItOutgrowsTheCommandsHeap() {
    play(
        (site, store) -> {
          site.branch("main")
              .forkMany(IntStream.range(0, 100).mapToObj(i -> "night-" + i).toList(), 0);
          Repository small = new Repository(store, site.workers, () -> LATER, 1 << 20);
          for (int i = 0; i < 5; i++) {
            small.backUp(new Pump(site.client.remote(), site.workers), Instant.MIN, moved -> {});
          }
          assertThat(small.list())
              .map(Backup::isFull)
              .containsExactly(true, false, false, true, false);
        });
  }

  private static void await(Site site, AtomicBoolean condition) {
    for (int i = 0; i < 1000 && !condition.get(); i++) {
      site.world.sleep(100);
    }
    assertThat(condition).isTrue();
  }

  @Test
  void backupsAfterOneWhoseClockWasAheadComeLast() {
    play(
        (site, store) -> {
          Backup before = backUp(site, store, true);
          site.restartWithClockError(86_400_000);
          Backup ahead = backUp(site, store, false);
          Site heir = restore(site, store, before);

          Backup full = backUp(heir, store, false);
          heir.populate("main", "r", 1);
          Backup next = backUp(heir, store, false);
          Backup again = backUp(heir, store, true);

          assertThat(next.since()).isEqualTo(full.stamp());
          assertThat(repository(heir, store).list())
              .containsExactly(before, ahead, full, next, again);
          repository(heir, store).removeBefore(Instant.MAX);
          assertThat(repository(heir, store).list()).containsExactly(again);
        });
  }
}

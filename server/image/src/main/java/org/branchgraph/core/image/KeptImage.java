package org.branchgraph.core.image;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.image.BaseLayer.Effort;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Promise;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One image, as its keeper sees it: it finds holders for the parts, has them filled, renews their
 * leases, and tells them what has changed. One fiber at a time fills or widens it.
 */
final class KeptImage {
  private static final Logger LOG = LoggerFactory.getLogger(KeptImage.class);
  private static final long RENEW_MILLIS = 1000;
  private static final long HAND_OVER_MILLIS = 2000;
  private static final int MARKS_PER_CALL = 4096;

  /** Moving a part of an image of links takes a scan of the whole layer. */
  private static final long PAUSE_BETWEEN_RESCANS_MILLIS = 300_000;

  private final class KeptPart {
    final PartName name;

    /** The hashes that were marked for each window but the first. */
    final List<IntArrayList> marks = new ArrayList<>();

    /** Empty while it has none. */
    String holder = "";

    boolean sealed;

    /** The catalog says so of its holder. */
    boolean isSlow;

    /** A holder that serves until this one is filled, or empty. */
    String former = "";

    /** A holder that had all of it when it fell silent, and may come back; or empty. */
    String absent = "";

    KeptPart(int number) {
      name = ImageCalls.partOf(shape, number);
    }

    /** A part of lists may have any hash. */
    HashRange hashes() {
      return hasEntities() ? HashRange.ofPart(name.getPart(), parts.size()) : HashRange.ALL;
    }

    boolean isFilling() {
      return !holder.isEmpty() && !sealed;
    }

    /** The part is lost unless its holder confirms. */
    <Q extends MessageLite> boolean tell(Method<Q, Empty> method, Q request) {
      String asked = holder;
      if (!asked.isEmpty() && !holders.tell(asked, method, request) && holder.equals(asked)) {
        absent = sealed ? asked : absent;
        lose();
      }
      return !holder.isEmpty();
    }

    /** That spares a scan, which on a busy cluster takes a minute. */
    void takeBackIfReturned() {
      String node = absent;
      if (sealed || node.isEmpty()) {
        return;
      }
      Failure failure = holders.send(node, ImageCalls.RENEW, name).settle();
      absent = failure == null || failure.isTransient() ? absent : "";
      // A roster that is still being gathered needs the scan, or it would deny these entities.
      boolean serves = failure == null && !roster.isGathering();
      int window = 0;
      while (serves && window < marks.size()) {
        serves = marksOf(++window).allMatch(some -> holders.tell(node, ImageCalls.MARK, some));
      }
      serves = serves && holders.tell(node, ImageCalls.PROBE, name);
      if (serves && window == marks.size() && !sealed && !released) {
        LOG.info("Node {} holds part {} of {} again", node, name.getPart(), KeptImage.this);
        release();
        holder = node;
        sealed = true;
      }
    }

    private void releaseAbsent() {
      if (!absent.isEmpty() && !absent.equals(holder)) {
        holders.send(absent, ImageCalls.RELEASE, name);
      }
      absent = "";
    }

    void lose() {
      if (!holder.isEmpty()) {
        LOG.info("Node {} no longer holds part {} of {}", holder, name.getPart(), KeptImage.this);
        release();
      }
    }

    /** Does not wait. A holder that misses this lets its lease run out. */
    void release() {
      if (!holder.isEmpty() && !holder.equals(absent)) {
        holders.send(holder, ImageCalls.RELEASE, name);
      }
      forget();
    }

    void forget() {
      holder = "";
      sealed = false;
      isSlow = false;
    }

    /** Returns false if the move has failed. A late holder is then better than none. */
    boolean endMove() {
      String old = former;
      former = "";
      if (!old.isEmpty() && !sealed && !released) {
        holder = old;
        sealed = true;
        return false;
      } else if (!old.isEmpty() && !old.equals(holder)) {
        // Gateways hear of the new holder only with their next reports.
        lane.schedule(HAND_OVER_MILLIS, () -> holders.send(old, ImageCalls.RELEASE, name));
      }
      return true;
    }

    void sendMarks(int window) {
      marksOf(window).forEach(some -> tell(ImageCalls.MARK, some));
    }

    /** A part without changes is told too, since it serves no window that it has not heard of. */
    private Stream<MarkChanged> marksOf(int window) {
      MarkChanged none = MarkChanged.newBuilder().setName(name).setWindow(window).build();
      List<Integer> hashes = marks.get(window - 1);
      return hashes.isEmpty()
          ? Stream.of(none)
          : Lists.partition(hashes, MARKS_PER_CALL).stream()
              .map(some -> none.toBuilder().addAllHashes(some).build());
    }

    void seal(long from, long to) {
      IntStream.rangeClosed(1, marks.size()).forEach(this::sendMarks);
      SealPart.Builder request = SealPart.newBuilder().setName(name);
      sealed = tell(ImageCalls.SEAL, request.setFrom(from).setTo(to).build());
    }

    void list() {
      ListPart.Builder request = ListPart.newBuilder().setName(name);
      do {
        Promise<Extract> reply = holders.ask(holder, ImageCalls.LIST, request.build());
        if (reply.failure() != null) {
          lose();
          return;
        }
        roster.gather(reply.await());
        request.setFromRow((int) reply.await().getNext());
      } while (request.getFromRow() > 0 && sealed && roster.isGathering());
    }

    void renewUntilReleased() {
      for (; !released; lane.sleep(RENEW_MILLIS)) {
        isSlow =
            base.catalog().get(CatalogTable.NODES, holder) instanceof NodeRow node
                && node.getSlow();
        if (sealed) {
          releaseAbsent();
          tell(ImageCalls.RENEW, name);
        } else if (isFilling()) {
          // All nodes may be calling it. If it is lost, they say so.
          holders.send(holder, ImageCalls.RENEW, name);
        }
        if (!former.isEmpty()) {
          holders.send(former, ImageCalls.RENEW, name);
        }
        takeBackIfReturned();
      }
      releaseAbsent();
    }
  }

  /** Hashes within one shard, and the parts that are to get them. */
  private record Piece(HashRange hashes, List<KeptPart> receivers) {
    boolean fills(KeptPart part) {
      return part.isFilling() && receivers.contains(part);
    }
  }

  private final Lane lane;
  private final BaseLayer base;
  private final Holders holders;
  private final Sample.Cut cut;

  /** The layout without its holders. */
  private final ImageLayout.Builder shape;

  private final List<KeptPart> parts;
  private final KeptRoster roster;
  private final Laggards laggards;
  private boolean released;
  private Deadline nextMove;

  /** Parts were moved off these. */
  private final Set<String> shunnedHosts = new HashSet<>();

  KeptImage(BaseLayer base, Holders holders, long stamp, Sample.Cut cut, ImageMemory memory) {
    this.base = base;
    this.holders = holders;
    this.cut = cut;
    lane = holders.rpc().lane();
    nextMove = lane.deadline(0);
    roster = new KeptRoster(memory, hasEntities() ? memory.rosterBytesMax() : 0);
    shape =
        ImageLayout.newBuilder()
            .setImage(lane.random().nextLong())
            .setStamp(stamp)
            .addAllBounds(cut.bounds())
            .setDepthFirst(cut.listsPerPart() > 0)
            .addWindows(StampWindow.newBuilder().setFrom(stamp).setUntil(stamp));
    parts = IntStream.range(0, cut.parts()).mapToObj(KeptPart::new).toList();
    laggards = new Laggards(shape.getImage(), parts.size());
    parts.forEach(part -> lane.start(part::renewUntilReleased));
  }

  ImageLayout.Builder layout() {
    return layoutOf(part -> part.sealed ? part.holder : part.former)
        .setRosterStamps(roster.published().getStamps())
        .setRosterBytes(roster.published().getHeapBytes());
  }

  KeptRoster roster() {
    return roster;
  }

  private void publishRoster(boolean whole) {
    roster.publish(shape, whole, Placement.isUpgraded(base.catalog()), lane);
  }

  private ImageLayout.Builder layoutOf(Function<KeptPart, String> holder) {
    return shape.clone().addAllHolders(parts.stream().map(holder).toList());
  }

  ImageLayoutOrBuilder shape() {
    return shape;
  }

  Sample.Cut cut() {
    return cut;
  }

  boolean isDepthFirst() {
    return shape.getDepthFirst();
  }

  boolean hasSlowHolder() {
    return parts.stream().anyMatch(part -> part.isSlow);
  }

  int parts() {
    return parts.size();
  }

  int missingParts() {
    return (int) parts.stream().filter(part -> !part.sealed).count();
  }

  /** How much of the layer {@link #fill} would scan. */
  double missingShare() {
    return hasEntities() ? (double) missingParts() / parts.size() : Math.min(1, missingParts());
  }

  StampWindow widest() {
    return shape.getWindows(shape.getWindowsCount() - 1);
  }

  /** Has memory set aside for the parts that lack a holder, and says whether all now have one. */
  boolean place() {
    Iterator<String> nodes = candidates().iterator();
    for (KeptPart part : parts) {
      if (part.holder.isEmpty() && !released) {
        String node = reserve(part, nodes);
        // Its former holder may have come back meanwhile. The other's lease then runs out.
        part.holder = part.sealed || released ? part.holder : node;
      }
    }
    return parts.stream().noneMatch(part -> part.holder.isEmpty());
  }

  /** The first of the nodes that sets memory aside for the part, or empty. */
  private String reserve(KeptPart part, Iterator<String> nodes) {
    ReservePart request =
        cut.toReservation()
            .setName(part.name)
            .setKind(base.subject.getKind())
            .setSubject(base.subject)
            .setStamp(shape.getStamp())
            .build();
    while (nodes.hasNext()) {
      String node = nodes.next();
      if (holders.send(node, ImageCalls.RESERVE, request).settle() == null) {
        return node;
      }
    }
    return "";
  }

  /** The best first. */
  private List<String> candidates() {
    List<String> taken =
        parts.stream().flatMap(part -> Stream.of(part.holder, part.former)).toList();
    return Placement.holdersFor(base.catalog(), base.subject, taken).stream()
        .sorted(Comparator.comparing(this::isShunned))
        .toList();
  }

  private boolean isShunned(String node) {
    return shunnedHosts.contains(base.hostOf(node));
  }

  Laggards laggards() {
    return laggards;
  }

  /** The moves are limited, lest a far zone or a common overload cause them without end. */
  boolean hasLaggards() {
    return nextMove.passed() && parts.stream().anyMatch(this::isLaggard);
  }

  private boolean isLaggard(KeptPart part) {
    return part.sealed
        && (part.isSlow
            || (laggards.contains(part.name.getPart()) && shunnedHosts.size() < parts.size()));
  }

  /** Moves them to other hosts, as far as those have room. Their old holders serve meanwhile. */
  void moveLaggards() {
    List<KeptPart> moving = parts.stream().filter(this::isLaggard).toList();
    nextMove = lane.deadline(hasEntities() ? 0 : PAUSE_BETWEEN_RESCANS_MILLIS);
    moving.stream()
        .filter(part -> !part.isSlow)
        .forEach(part -> shunnedHosts.add(base.hostOf(part.holder)));
    boolean moved = true;
    try {
      for (KeptPart part : moving) {
        String next = reserve(part, candidates().stream().filter(it -> !isShunned(it)).iterator());
        if (!next.isEmpty()) {
          LOG.info("Node {} answers late, so its part of {} moves to {}", part.holder, this, next);
          part.former = part.holder;
          part.holder = next;
          part.sealed = false;
          part.isSlow = false;
        } else if (part.isSlow) {
          part.lose();
        }
      }
      fill(Effort.GENTLE);
    } finally {
      for (KeptPart part : moving) {
        moved &= part.endMove();
      }
      laggards.forget();
    }
    if (!moved) {
      throw Failure.Kind.UNAVAILABLE.because("a part could not be moved off its late holder");
    }
  }

  /** Copies the layer to the parts that were placed. Those that fail are missing afterwards. */
  void fill(Effort effort) {
    try {
      boolean paced = effort == Effort.GENTLE;
      // Earlier releases do not pace their scans.
      if (effort == Effort.FEW_NODES || (paced && !Placement.isUpgraded(base.catalog()))) {
        base.inParallel(pieces(), piece -> copy(piece, paced));
      } else {
        base.onAllNodes(pieces(), Piece::hashes, piece -> copy(piece, paced));
      }
      base.requireKept(shape.getStamp());
      forEach(KeptPart::isFilling, part -> part.seal(part.hashes().from(), part.hashes().to()));
      publishRoster(missingParts() == 0);
    } finally {
      parts.stream().filter(KeptPart::isFilling).forEach(KeptPart::release);
    }
  }

  /**
   * Fills the parts of a depth-first image from one of the same stamp that is cut by ids, and takes
   * over its windows.
   */
  void fillFrom(KeptImage source) {
    DepthFirstCopy copy =
        new DepthFirstCopy(
            holders, source.layout().build(), layoutOf(part -> part.holder).build(), cut);
    copy.run();
    for (int window = 1; window < source.shape.getWindowsCount(); window++) {
      IntArrayList changed = new IntArrayList();
      for (KeptPart part : source.parts) {
        changed.addAll(part.marks.get(window - 1));
      }
      parts.forEach(part -> part.marks.add(changed));
      shape.addWindows(source.shape.getWindows(window));
    }
    forEach(KeptPart::isFilling, part -> part.seal(0, copy.chunksOf(part.name.getPart())));
  }

  /**
   * Gives another keeper's parts this image's name. It begins with one window: the old marks stay
   * on the holders, where they can only send a reader to the shards.
   */
  void takeOver(Orphan orphan) {
    forEach(
        part -> orphan.holders().containsKey(part.name.getPart()),
        part -> {
          String holder = orphan.holders().getOrDefault(part.name.getPart(), "");
          AdoptPart.Builder request = AdoptPart.newBuilder().setNewImage(shape.getImage());
          request.setName(part.name.toBuilder().setImage(orphan.image()));
          part.sealed = holders.tell(holder, ImageCalls.ADOPT, request.build());
          part.holder = part.sealed ? holder : "";
        });
  }

  void takeBackReturned() {
    forEach(part -> !part.sealed, KeptPart::takeBackIfReturned);
  }

  /** For the parts that were taken over. One that fails is lost, and its next fill is gathered. */
  void gatherRoster() {
    forEach(part -> part.sealed && roster.isGathering(), KeptPart::list);
    publishRoster(missingParts() == 0);
  }

  /** Shuffled, since the shards of one node and the pieces of one part are neighbours. */
  private List<Piece> pieces() {
    Map<HashRange, List<KeptPart>> byHashes =
        parts.stream()
            .filter(KeptPart::isFilling)
            .collect(
                Collectors.groupingBy(KeptPart::hashes, LinkedHashMap::new, Collectors.toList()));
    List<Piece> pieces = new ArrayList<>();
    for (HashRange shard : base.shards()) {
      byHashes.forEach(
          (hashes, receivers) -> {
            if (!hashes.intersection(shard).isEmpty()) {
              pieces.add(new Piece(hashes.intersection(shard), receivers));
            }
          });
    }
    Collections.shuffle(pieces, lane.random());
    return pieces;
  }

  private void copy(Piece piece, boolean paced) {
    HashRange rest = piece.hashes();
    try {
      while (!rest.isEmpty() && piece.receivers().stream().anyMatch(KeptPart::isFilling)) {
        ExtractRequest.Builder request =
            ExtractRequest.newBuilder()
                .setLayout(layoutOf(part -> piece.fills(part) ? part.holder : "").clearWindows())
                .setPaced(paced)
                .setWithRoster(roster.isGathering());
        Extract extract = base.extract(request, rest);
        roster.gather(extract);
        extract.getFailedPartsList().stream()
            .map(parts::get)
            .filter(KeptPart::isFilling)
            .forEach(KeptPart::lose);
        rest = new HashRange(extract.getNext(), rest.to());
      }
    } catch (Failure failure) {
      LOG.warn("A shard could not be read for {}: {}", this, failure.getMessage());
      piece.receivers().stream().filter(KeptPart::isFilling).forEach(KeptPart::release);
    }
  }

  /**
   * Adds a window that reaches the stamp, by marking the entities that differ anywhere on the way.
   * Returns false, and changes nothing, if the image would then have more than so many marks.
   */
  boolean widen(long target, long marksMax) {
    StampWindow widest = widest();
    boolean later = target > widest.getUntil();
    long anchor = keptStamp().orElse(shape.getStamp());
    Partition partition = new Partition(shape.getBoundsList());
    // Any part of a depth-first image may have any list, so they share their marks.
    List<IntArrayList> changed =
        isDepthFirst()
            ? Collections.nCopies(parts.size(), new IntArrayList())
            : Stream.generate(IntArrayList::new).limit(parts.size()).toList();
    long[] marks = {
      parts.stream()
          .limit(isDepthFirst() ? 1 : parts.size())
          .flatMap(part -> part.marks.stream())
          .mapToLong(List::size)
          .sum()
    };
    IntSet hashes = new IntOpenHashSet();
    base.visitChanged(
        later ? widest.getUntil() : target,
        later ? target : anchor,
        later && roster.isExtended(),
        written -> {
          ByteString key = PageCursor.of(written).key();
          roster.noteChange(written, later && hashes.add((int) Keys.hash(key)));
          int part =
              hasEntities()
                  ? HashRange.partOf(Keys.hash(key), parts.size())
                  : partition.partOf(SplitId.of(Keys.entity(key)));
          changed.get(part).add((int) Keys.hash(key));
          return ++marks[0] <= marksMax;
        });
    if (marks[0] > marksMax) {
      return false;
    }
    base.requireKept(anchor, target);
    parts.forEach(part -> part.marks.add(changed.get(part.name.getPart())));
    forEach(part -> part.sealed, part -> part.sendMarks(part.marks.size()));
    shape.addWindows(
        later ? widest.toBuilder().setUntil(target) : widest.toBuilder().setFrom(target));
    publishRoster(false);
    return true;
  }

  /**
   * A stamp within the windows that has not been pruned. It keeps the versions of all unmarked
   * entities, so that a change to one of those cannot vanish with them.
   */
  OptionalLong keptStamp() {
    return shape.getWindowsList().stream()
        .flatMapToLong(window -> LongStream.of(window.getFrom(), window.getUntil()))
        .filter(ImagedLayers.keptStamps(base.catalog(), base.subject))
        .findFirst();
  }

  /** Lets the leases run out, so that its readers have time to hear of another image. */
  void abandon() {
    released = true;
    parts.forEach(KeptPart::forget);
  }

  void release() {
    released = true;
    parts.forEach(KeptPart::release);
  }

  private void forEach(Predicate<KeptPart> chosen, Consumer<KeptPart> work) {
    Parallel.forEach(lane, parts.stream().filter(chosen).toList(), parts.size(), work);
  }

  private boolean hasEntities() {
    return base.subject.getKind() == ImageKind.ENTITIES;
  }

  @Override
  public String toString() {
    return ImagedLayers.describe(base.catalog(), base.subject);
  }
}

package org.branchgraph.core.merge.route;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Finds the reaches between junctions whose links the two sides have changed differently. Such a
 * link names its reach but does not touch it, so only a pass over each side's changed links finds
 * them all. That is made when the merge first asks, and keeps two hashes for each changed reach.
 *
 * <p>One merge's fibers share an instance.
 */
public final class JunctionRoutes {
  private static final int BYTES_PER_SUM = 48;

  /** A claim that a side has made, with the sign 1, or given up, with -1. */
  private record Move(LinkClaim claim, int sign) {
    long reach() {
      return hash(claim.origin().toByteString());
    }
  }

  private final Lane lane;
  private final Iterable<ChangePage> sourceLinks;
  private final Iterable<ChangePage> targetLinks;
  private final MergeSide target;
  private final Edits edits;
  private final WalkMemory memory;
  private @Nullable Promise<SetMultimap<LinkOrigin, ByteString>> found;

  public JunctionRoutes(
      Lane lane,
      Iterable<ChangePage> sourceLinks,
      Iterable<ChangePage> targetLinks,
      MergeSide target,
      Edits edits,
      WalkMemory memory) {
    this.lane = lane;
    this.sourceLinks = sourceLinks;
    this.targetLinks = targetLinks;
    this.target = target;
    this.edits = edits;
    this.memory = memory;
  }

  /** The links that the reach has gained or lost on either side; none unless the sides disagree. */
  Set<ByteString> contested(LinkOrigin reach) {
    if (found == null) {
      found = lane.spawn(this::find);
    }
    return found.await().get(reach);
  }

  private SetMultimap<LinkOrigin, ByteString> find() {
    var ours = new Long2LongOpenHashMap();
    forEachPage(
        sourceLinks,
        _ -> true,
        moves -> {
          dependOn(moves);
          addUp(moves, ours);
        });
    var theirs = new Long2LongOpenHashMap();
    if (!ours.isEmpty()) {
      forEachPage(
          targetLinks, move -> ours.containsKey(move.reach()), moves -> addUp(moves, theirs));
    }
    theirs.long2LongEntrySet().removeIf(sum -> ours.get(sum.getLongKey()) == sum.getLongValue());
    SetMultimap<LinkOrigin, ByteString> links = LinkedHashMultimap.create();
    if (!theirs.isEmpty()) {
      for (Iterable<ChangePage> side : List.of(sourceLinks, targetLinks)) {
        forEachPage(
            side,
            move -> theirs.containsKey(move.reach()),
            moves -> moves.forEach(move -> remember(move.claim(), links)));
      }
    }
    return links;
  }

  /** A later import into the target changes the reach's props, or gives up the same link. */
  private void dependOn(List<Move> moves) {
    List<String> reaches =
        moves.stream().map(move -> move.claim().origin().getRow()).distinct().toList();
    reaches.forEach(id -> edits.keep(Keys.header(id)));
    target.states(reaches).forEachRemaining(_ -> {});
    target.values(
        moves.stream().filter(move -> move.sign() < 0).map(move -> move.claim().link()).toList());
  }

  private void addUp(List<Move> moves, Long2LongOpenHashMap sums) {
    int before = sums.size();
    moves.forEach(move -> sums.addTo(move.reach(), move.sign() * hash(move.claim().link())));
    memory.take((long) BYTES_PER_SUM * (sums.size() - before));
  }

  private void remember(LinkClaim claim, SetMultimap<LinkOrigin, ByteString> links) {
    memory.take(claim.link().size() + claim.origin().getSerializedSize());
    links.put(claim.origin(), ByteString.copyFrom(claim.link().asReadOnlyByteBuffer()));
  }

  private static void forEachPage(
      Iterable<ChangePage> pages, Predicate<Move> wanted, Consumer<List<Move>> reader) {
    for (ChangePage page : pages) {
      List<Move> moves =
          page.list().stream().flatMap(link -> moves(link).stream()).filter(wanted).toList();
      if (!moves.isEmpty()) {
        reader.accept(moves);
      }
    }
  }

  /** What the collector has removed, nobody has given up. */
  private static List<Move> moves(RecordChange link) {
    List<Move> moves = new ArrayList<>();
    if (link.remainsAfter().isEmpty()) {
      LinkClaim.lost(link.key(), link.after(), link.before())
          .forEach(each -> moves.add(new Move(each, 1)));
      LinkClaim.lost(link.key(), link.before(), link.after())
          .forEach(each -> moves.add(new Move(each, -1)));
      moves.removeIf(move -> !move.claim().hasRow());
    }
    return moves;
  }

  private static long hash(ByteString bytes) {
    return Hashing.murmur3_128().hashBytes(bytes.asReadOnlyByteBuffer()).asLong();
  }
}

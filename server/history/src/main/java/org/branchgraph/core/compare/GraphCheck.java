package org.branchgraph.core.compare;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.branchgraph.api.CheckPage;
import org.branchgraph.api.Link;
import org.branchgraph.api.Range;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.SpanReader;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/**
 * Verifies one page of the changes from one view to another. If the first is sound and every page
 * passes, so is the second.
 */
final class GraphCheck {
  /** A record that must have this value, or with {@code ANY} just exist, or with null be absent. */
  private record Demand(ByteString key, @Nullable ByteString value, RecordChange cause) {}

  private static final ByteString ANY = ByteString.copyFrom(new byte[] {-1});

  private final Router router;
  private final ViewReader reader;
  private final View from;
  private final View to;
  private final Branch branch;
  private final CheckPage.Builder result = CheckPage.newBuilder();

  GraphCheck(Router router, ViewReader reader, View from, View to, Branch branch) {
    this.router = router;
    this.reader = reader;
    this.from = from;
    this.to = to;
    this.branch = branch;
  }

  CheckPage page(Range range, int limit, List<String> doubtedFiles, Deadline deadline) {
    Span span = ApiRanges.span(range);
    ChangePage changes =
        new ViewDiff(router, reader, from, to, part -> part.isData() || part == Part.OWNER_HASH)
            .page(span, limit, deadline);
    checkDemands(changes.list(), deadline);
    checkDeleted(changes.list(), deadline);
    FileCheck files = new FileCheck(new Lookups(reader, true), to, deadline);
    result.addAllDamagedFiles(files.damagedBy(changes.list()));
    for (String id : doubtedFiles) {
      Limits.checkId(id);
      if (files.isDamaged(id)) {
        report(
            "the file or store '%s' does not fit its chunks; write it again, finish its import, or revert the commit that edited them"
                .formatted(id));
      }
    }
    Sum open = Sum.ZERO;
    if (branch.getMirror()) {
      boolean own = branch.getOwnHashes();
      open = checkOwners(range, own ? ownChanges(span, changes.resume(), deadline) : changes);
    }
    if (!changes.resume().isEmpty()) {
      result.setRest(range.toBuilder().setFrom(changes.resume()).setCarry(open.toBytes()));
    }
    return result.setRecords(changes.list().size()).build();
  }

  private void checkDemands(List<RecordChange> changes, Deadline deadline) {
    List<Demand> demands = new ArrayList<>();
    RecordChange vouched = null;
    for (RecordChange change : changes) {
      Part part = change.part();
      if (part == Part.OUT || part == Part.IN) {
        demands.add(new Demand(Keys.mirrorOf(change.key()), change.after(), change));
      }
      if (change.after() != null
          && part.isData()
          && (vouched == null || !Keys.sameEntity(vouched.key(), change.key()))) {
        vouched = change;
        if (part != Part.HEADER) {
          demands.add(new Demand(Keys.header(Keys.entity(change.key())), ANY, change));
        }
      }
    }
    Iterator<@Nullable ByteString> values =
        new Lookups(reader, true).values(to, Lists.transform(demands, Demand::key), deadline);
    for (Demand demand : demands) {
      ByteString found = values.next();
      ByteString key = demand.cause().key();
      if (ANY.equals(demand.value())) {
        if (found == null) {
          reportOrphan(key);
        }
      } else if (!Objects.equals(demand.value(), found)) {
        report("the " + describe(key) + " is not recorded alike at both its ends");
      }
    }
  }

  /** A deleted entity must have left nothing behind. */
  private void checkDeleted(List<RecordChange> changes, Deadline deadline) {
    List<Span> remains = new ArrayList<>();
    for (RecordChange change : changes) {
      if (change.part() == Part.HEADER && change.after() == null) {
        remains.add(Spans.entity(Keys.entity(change.key()), Part.PROP, Part.IN));
      }
    }
    for (SpanReader spans = new Lookups(reader, true).reader(to, remains, deadline);
        spans.hasNext(); ) {
      spans.next(
          (span, page) ->
              Pages.versions(page).stream()
                  .map(Version::getKey)
                  .filter(key -> Keys.part(key).isData())
                  .findFirst()
                  .ifPresent(this::reportOrphan));
    }
  }

  /** The changes within the top layer as its hashes count them, up to where the page ends. */
  private ChangePage ownChanges(Span whole, ByteString resume, Deadline deadline) {
    Layer earlier = ViewDiff.layerOf(from, branch.getId());
    long since = earlier == null ? 0 : earlier.stamp();
    View inherited = new View(to.inherited());
    List<RecordChange> changes = new ArrayList<>();
    Span span = resume.isEmpty() ? whole : Spans.between(whole.getFrom(), resume);
    while (span != null && to.top().id() == branch.getId()) {
      ScanSpec asked =
          to.top()
              .spec(0, false)
              .setHistory(true)
              .setSince(since)
              .setSuperseded(since != 0)
              .build();
      Page page = reader.layers().scan(asked, span, deadline);
      // A record's versions come newest first, and end with the one that they supersede.
      for (Version version :
          OwnHashes.counted(Pages.versions(page), new Lookups(reader, true), inherited, deadline)) {
        ByteString key = version.getKey();
        if (version.getStamp() <= since) {
          changes.add(
              new RecordChange(key, RecordChange.valueOf(version), changes.removeLast().after()));
        } else if (changes.isEmpty() || !changes.getLast().key().equals(key)) {
          changes.add(new RecordChange(key, null, RecordChange.valueOf(version)));
        }
      }
      span = Spans.after(span, page);
    }
    return new ChangePage(changes, resume, 0);
  }

  /**
   * An owner's stored hash must have moved by as much as its records' hashes. Returns what is still
   * unaccounted for of an owner that goes on in the next page.
   */
  private Sum checkOwners(Range range, ChangePage changes) {
    ByteString owner = range.getFrom();
    Sum open = ApiRanges.cutsEntity(owner) ? Sum.parse(range.getCarry()) : Sum.ZERO;
    for (RecordChange change : changes.list()) {
      if (!Keys.sameEntity(change.key(), owner)) {
        requireBalanced(owner, open);
        owner = change.key();
        open = Sum.ZERO;
      }
      if (change.part().isOwned()) {
        open = open.plus(Sum.of(change));
      } else if (change.part() == Part.OWNER_HASH) {
        open = open.minus(Sum.parse(change.after())).plus(Sum.parse(change.before()));
      }
    }
    if (ApiRanges.cutsEntity(changes.resume()) && Keys.sameEntity(changes.resume(), owner)) {
      return open;
    }
    requireBalanced(owner, open);
    return Sum.ZERO;
  }

  private void requireBalanced(ByteString owner, Sum open) {
    if (!open.equals(Sum.ZERO)) {
      report("the owner hash of '" + Keys.entity(owner) + "' does not match its records");
    }
  }

  private void reportOrphan(ByteString key) {
    report("the %s is there, but '%s' is not".formatted(describe(key), Keys.entity(key)));
  }

  private void report(String problem) {
    result.addProblems(Snapshots.describe(branch, to.layers().getFirst().stamp()) + ": " + problem);
  }

  static String describe(ByteString key) {
    String id = Keys.entity(key);
    return switch (Keys.part(key)) {
      case OUT, IN -> {
        Link link = Keys.link(key).build();
        yield "link '%s' from '%s' to '%s' with key '%s'"
            .formatted(link.getType(), link.getSource(), link.getTarget(), link.getKey());
      }
      case PROP -> "prop '%s' of '%s'".formatted(Keys.rest(key).getFirst(), id);
      case CONTENT -> "content of '" + id + "'";
      default -> "record " + Keys.part(key) + " of '" + id + "'";
    };
  }
}

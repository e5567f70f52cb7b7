package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinkChange;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.Selection;
import org.branchgraph.api.Snapshot;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.Remote;

/** A review that was taken before its merge. */
record Reviewed(Site site, Snapshot source, Snapshot target, DiffPage changes) {
  static Reviewed of(Site site, String source, String target) {
    DiffPage.Builder changes = DiffPage.newBuilder();
    Snapshot from = latest(site, source);
    Snapshot into = latest(site, target);
    new Inspector(inSmallPages(site), site.workers)
        .review(from, into, Selection.getDefaultInstance(), changes::mergeFrom);
    return new Reviewed(site, from, into, changes.build());
  }

  /** Two seeds in three cut the review at every record, or every other. */
  private static Remote inSmallPages(Site site) {
    int limit = Math.floorMod(site.world.seed(), 3);
    return new Remote() {
      @Override
      public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        Q sent =
            request instanceof PageRequest page
                ? method.parseRequest(
                    page.toBuilder().setLimit(limit).build().toByteString().newInput())
                : request;
        return site.client.remote().call(method, sent, timeout);
      }
    };
  }

  List<String> ids() {
    return changes.getEntitiesList().stream().map(EntityChange::getId).sorted().toList();
  }

  /** Whether the merge had the reviewed graphs, which the collector may have changed since. */
  boolean isOf(String sourceName, long mergedAt) {
    return fields(source).equals(fields(latest(site, sourceName)))
        && fields(target).equals(fields(target.toBuilder().setStamp(mergedAt - 1).build()));
  }

  /** The review, applied to the target field by field, must give the merge's result. */
  void assertIsWhatWasMerged(long mergedAt) {
    Map<List<String>, Object> before = fields(target);
    assertThat(ids()).doesNotHaveDuplicates();
    assertThat(changes.getLinksList()).doesNotHaveDuplicates();
    Map<List<String>, Object> expected = new HashMap<>(before);
    for (EntityChange change : changes.getEntitiesList()) {
      Map<List<String>, Object> was = new HashMap<>();
      Map<List<String>, Object> is = new HashMap<>();
      if (change.hasBefore()) {
        addFields(change.getId(), change.getBefore(), was::put);
      }
      if (change.hasAfter()) {
        addFields(change.getId(), change.getAfter(), is::put);
      } else {
        expected.keySet().removeIf(field -> field.getFirst().equals(change.getId()));
      }
      was.keySet().stream().filter(field -> !is.containsKey(field)).forEach(expected::remove);
      is.entrySet().removeAll(was.entrySet());
      expected.putAll(is);
    }
    for (LinkChange change : changes.getLinksList()) {
      if (change.hasAfter()) {
        expected.put(name(change.getAfter()), change.getAfter());
      } else {
        expected.remove(name(change.getBefore()));
      }
    }
    assertThat(fields(target.toBuilder().setStamp(mergedAt).build()))
        .as("after the review %s of %s", changes, before)
        .containsExactlyInAnyOrderEntriesOf(expected);
  }

  private static Snapshot latest(Site site, String branch) {
    return site.inspector.snapshots(List.of(branch), 0).getFirst().getSnapshot();
  }

  private Map<List<String>, Object> fields(Snapshot snapshot) {
    Map<List<String>, Object> fields = new HashMap<>();
    var request = PageRequest.newBuilder().setTo(snapshot);
    List<DiffPage> pages = new ArrayList<>();
    do {
      pages.add(site.client.call(CompareGrpc.getDiffMethod(), request.build()));
      request.setRange(pages.getLast().getRest());
    } while (pages.getLast().hasRest());
    for (DiffPage page : pages) {
      page.getEntitiesList().forEach(it -> addFields(it.getId(), it.getAfter(), fields::put));
      page.getLinksList().forEach(it -> fields.put(name(it.getAfter()), it.getAfter()));
    }
    return fields;
  }

  private static void addFields(
      String id, EntityState state, BiConsumer<List<String>, Object> fields) {
    fields.accept(List.of(id, "type"), state.getType());
    if (state.getKept()) {
      fields.accept(List.of(id, "kept"), true);
    }
    if (state.getContentSize() > 0) {
      fields.accept(List.of(id, "content"), state.getContentHash());
    }
    state
        .getPropsList()
        .forEach(prop -> fields.accept(List.of(id, "prop", prop.getName()), prop.getValue()));
  }

  private static List<String> name(Link link) {
    return List.of(link.getSource(), link.getType(), link.getTarget(), link.getKey());
  }
}

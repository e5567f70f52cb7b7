package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.sim.client.SimTransaction;
import org.jspecify.annotations.Nullable;

/**
 * What a client knows after reading an entity's links.
 *
 * @param version empty if it may not keep them
 * @param changes how many it was sent, or null if it was sent the list
 */
record Holder(String id, LinksVersion version, List<Link> links, @Nullable Integer changes) {
  static Holder nothing(String id) {
    return new Holder(id, LinksVersion.getDefaultInstance(), List.of(), null);
  }

  Holder read(SimTransaction tx) {
    return readAll(tx, List.of(this)).getFirst();
  }

  /** Reads them in one request, and requires the same links as a listing then gives. */
  static List<Holder> readAll(SimTransaction tx, List<Holder> held) {
    Get.Builder get = Get.newBuilder().setLinks(true);
    held.forEach(each -> get.addIds(each.id).addHeld(each.version));
    Reply reply = tx.send(Request.newBuilder().setGet(get));
    Holder[] after = new Holder[reply.getEntities().getFoundCount()];
    for (int i = 0; i < after.length; i++) {
      after[i] = held.get(i).after(reply.getEntities().getFound(i), reply.getLinksVersion(), tx);
    }
    return List.of(after);
  }

  private Holder after(Found found, LinksVersion next, SimTransaction tx) {
    List<Link> listed = tx.linksFrom(id);
    if (!found.hasChanges()) {
      List<Link> page = found.getLinks().getLinksList();
      boolean whole = found.getLinks().getCursor().isEmpty();
      assertThat(page).isEqualTo(whole ? listed : listed.subList(0, page.size()));
      return whole && found.hasEntity() ? new Holder(id, next, page, null) : nothing(id);
    }
    Map<Link, Link> byName = new HashMap<>();
    links.forEach(link -> byName.put(name(link), link));
    found.getChanges().getRemovedList().forEach(byName::remove);
    found.getChanges().getSetList().forEach(link -> byName.put(name(link), link));
    assertThat(byName.values()).hasSameSizeAs(listed);
    listed.forEach(link -> assertThat(byName.get(name(link))).isEqualTo(link));
    int count = found.getChanges().getSetCount() + found.getChanges().getRemovedCount();
    return new Holder(id, next, listed, count);
  }

  private static Link name(Link link) {
    return link.toBuilder().clearProps().build();
  }
}

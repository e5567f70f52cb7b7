package org.branchgraph.core.shard;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.graph.Page;
import org.jspecify.annotations.Nullable;

/**
 * What a read of one layer found.
 *
 * @param pages one for each span, tombstones included
 * @param validUntil the pages are the same at every stamp from the one read at up to this one
 * @param newest the newest version met above the stamp, or 0
 * @param horizon tombstones up to this stamp may have been pruned
 * @param ahead commits just above the stamp may have been made so much earlier than their stamps
 *     say
 * @param era the pages lack only commits that were stamped in this era of the clock; 0 if unknown
 * @param eraStart a lower stamp may lack commits of an earlier era, to what was not read
 * @param forgottenIn to a reader with an older catalog, an erased layer may look empty, and a
 *     pinned stamp may lack versions
 * @param wholeLayer one shard holds all of the layer
 * @param retired the layer's branch has been deleted, as far as the replica knows
 * @param tookLease the reader has a lease on some entity
 * @param roomNeeded if set, the first span was not read, since it needs this much room
 * @param contention if set, nothing was read
 */
public record LayerPages(
    List<Page> pages,
    long stamp,
    long validUntil,
    long newest,
    long horizon,
    long ahead,
    long era,
    long eraStart,
    long forgottenIn,
    boolean wholeLayer,
    boolean retired,
    boolean tookLease,
    int roomNeeded,
    @Nullable Contention contention) {

  public static LayerPages turnedBack(Contention contention) {
    return new LayerPages(List.of(), 0, 0, 0, 0, 0, 0, 0, 0, false, false, false, 0, contention);
  }

  public static LayerPages of(LayerPagesMessage message) {
    List<Page> pages = new ArrayList<>(message.getPagesCount());
    for (int i = 0; i < message.getPagesCount(); i++) {
      pages.add(Page.of(message.getPages(i)));
    }
    return new LayerPages(
        pages,
        message.getStamp(),
        message.getValidUntil(),
        message.getNewest(),
        message.getHorizon(),
        message.getAhead(),
        message.getEra(),
        message.getEraStart(),
        message.getForgottenIn(),
        message.getWholeLayer(),
        message.getRetired(),
        message.getTookLease(),
        message.getRoomNeeded(),
        message.hasContention() ? message.getContention() : null);
  }

  public LayerPagesMessage toMessage() {
    LayerPagesMessage.Builder message = LayerPagesMessage.newBuilder();
    if (contention != null) {
      message.setContention(contention);
    }
    for (int i = 0; i < pages.size(); i++) {
      message.addPages(pages.get(i).toMessage());
    }
    return message
        .setStamp(stamp)
        .setValidUntil(validUntil)
        .setHorizon(horizon)
        .setAhead(ahead)
        .setEra(era)
        .setEraStart(eraStart)
        .setForgottenIn(forgottenIn)
        .setWholeLayer(wholeLayer)
        .setRetired(retired)
        .setNewest(newest)
        .setTookLease(tookLease)
        .setRoomNeeded(roomNeeded)
        .build();
  }

  public LayerPages with(List<Page> others) {
    return new LayerPages(
        others,
        stamp,
        validUntil,
        newest,
        horizon,
        ahead,
        era,
        eraStart,
        forgottenIn,
        wholeLayer,
        retired,
        tookLease,
        roomNeeded,
        contention);
  }

  /** The answers of two shards as one, which has these pages. */
  public LayerPages and(LayerPages other, List<Page> all) {
    return new LayerPages(
        all,
        Math.max(stamp, other.stamp),
        Math.min(validUntil, other.validUntil),
        Math.max(newest, other.newest),
        Math.max(horizon, other.horizon),
        Math.max(ahead, other.ahead),
        era == other.era ? era : 0,
        Math.max(eraStart, other.eraStart),
        Math.max(forgottenIn, other.forgottenIn),
        false,
        retired || other.retired,
        tookLease || other.tookLease,
        0,
        null);
  }
}

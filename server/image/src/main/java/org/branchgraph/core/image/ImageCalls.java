package org.branchgraph.core.image;

import com.google.protobuf.BoolValue;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import org.branchgraph.core.net.Method;

/** The calls between gateways, keepers, holders and replicas. */
public final class ImageCalls {
  /** One lane of each node keeps images, and fills the parts that it holds. */
  static final int SLOT = 1;

  public static final Method<ImageDemand, ImageLayout> DEMAND =
      new Method<>("image.demand", ImageDemand.parser(), ImageLayout.parser());
  public static final Method<ExtractRequest, Extract> EXTRACT =
      new Method<>("image.extract", ExtractRequest.parser(), Extract.parser());
  public static final Method<WalkPart, PartLists> WALK =
      new Method<>("image.walk", WalkPart.parser(), PartLists.parser());

  /** See {@link DepthFirstOrder}. */
  public static final Method<TakeLists, TakenLists> TAKE =
      new Method<>("image.take", TakeLists.parser(), TakenLists.parser());

  /** See {@link EntityCall}. */
  public static final Method<BytesValue, BytesValue> READ =
      new Method<>("image.read", BytesValue.parser(), BytesValue.parser());

  public static final Method<ScanPart, PartPages> SCAN =
      new Method<>("image.scan", ScanPart.parser(), PartPages.parser());

  /** See {@link LanePreparation}. The answer says whether that is still under way. */
  static final Method<ImageSubjects, BoolValue> PREPARE_LANE =
      new Method<>("image.prepare-lane", ImageSubjects.parser(), BoolValue.parser());

  static final Method<ImageSubject, RosterMessage> ROSTER =
      new Method<>("image.roster", ImageSubject.parser(), RosterMessage.parser());
  static final Method<RosterPage, RosterMessage> ROSTER_PAGE =
      new Method<>("image.roster-page", RosterPage.parser(), RosterMessage.parser());
  static final Method<ImageSubject, HeldParts> FIND =
      new Method<>("image.find", ImageSubject.parser(), HeldParts.parser());
  public static final Method<AdoptPart, Empty> ADOPT =
      new Method<>("image.adopt", AdoptPart.parser(), Empty.parser());
  static final Method<ListPart, Extract> LIST =
      new Method<>("image.list", ListPart.parser(), Extract.parser());
  static final Method<PartName, Empty> PROBE =
      new Method<>("image.probe", PartName.parser(), Empty.parser());
  static final Method<ReservePart, Empty> RESERVE =
      new Method<>("image.reserve", ReservePart.parser(), Empty.parser());
  static final Method<PutChunk, Empty> PUT =
      new Method<>("image.put", PutChunk.parser(), Empty.parser());
  public static final Method<MarkChanged, Empty> MARK =
      new Method<>("image.mark", MarkChanged.parser(), Empty.parser());
  static final Method<SealPart, Empty> SEAL =
      new Method<>("image.seal", SealPart.parser(), Empty.parser());
  static final Method<PartName, Empty> RENEW =
      new Method<>("image.renew", PartName.parser(), Empty.parser());
  static final Method<PartName, Empty> RELEASE =
      new Method<>("image.release", PartName.parser(), Empty.parser());

  private ImageCalls() {}

  public static PartName partOf(ImageLayoutOrBuilder layout, int part) {
    return PartName.newBuilder().setImage(layout.getImage()).setPart(part).build();
  }
}

package org.branchgraph.storage;

/** Walks through {@link Place}s, and reads the content at one only when it is asked for. */
final class ContentSource extends SortedSource {
  private final SortedSource places;
  private final PackReader packs;

  ContentSource(SortedSource places, PackReader packs) {
    this.places = places;
    this.packs = packs;
    arriveAt(places.key);
  }

  @Override
  boolean isDeletion() {
    return places.isDeletion();
  }

  @Override
  byte[] value() {
    byte[] stored = places.value();
    return Place.decode(stored) instanceof Place place
        ? packs.readContent(place)
        : Place.inlineContent(stored);
  }

  @Override
  byte[] packedValue() {
    return Place.decode(places.value()) instanceof Place place
        ? packs.readPacked(place)
        : super.packedValue();
  }

  @Override
  void verifyValue() {
    if (Place.decode(places.value()) instanceof Place place) {
      packs.verify(place);
    }
  }

  @Override
  int valueBytes() {
    return Place.decode(places.value()) instanceof Place place
        ? place.contentBytes()
        : places.valueBytes() - 1;
  }

  @Override
  void next() {
    places.next();
    arriveAt(places.key);
  }

  @Override
  void seek(byte[] target) {
    places.seek(target);
    arriveAt(places.key);
  }
}

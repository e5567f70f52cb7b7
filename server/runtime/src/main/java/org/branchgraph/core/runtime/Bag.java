package org.branchgraph.core.runtime;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.stream.Stream;

/**
 * A set whose members know their place in it, so that adding and removing one hashes nothing. Its
 * order is arbitrary, but the same in every run. Do not change it while iterating.
 */
public final class Bag<T extends Bag.Member> implements Iterable<T> {
  /** It can be in one bag at a time. */
  public abstract static class Member {
    int place = -1;
  }

  private final ArrayList<T> members = new ArrayList<>();

  public void add(T member) {
    Invariants.check(member.place < 0, "a member is in one bag");
    member.place = members.size();
    members.add(member);
  }

  /** Returns whether it was there. */
  public boolean remove(T member) {
    if (member.place < 0) {
      return false;
    }
    T last = members.removeLast();
    if (last.place != member.place) {
      last.place = member.place;
      members.set(last.place, last);
    }
    member.place = -1;
    return true;
  }

  public int size() {
    return members.size();
  }

  public Stream<T> stream() {
    return members.stream();
  }

  @Override
  public Iterator<T> iterator() {
    return members.iterator();
  }
}

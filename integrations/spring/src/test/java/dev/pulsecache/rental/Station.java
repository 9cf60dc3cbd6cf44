package dev.pulsecache.rental;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.OneToMany;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

@Entity
public class Station {
  @Id private int id;
  private String name;

  @OneToMany(mappedBy = "station")
  private Set<Bike> bikes = new HashSet<>();

  public String getName() {
    return name;
  }

  @SuppressWarnings("removal") // Many applications still sort in this way.
  public List<Bike> getBikes() {
    List<Bike> sortedBikes = new ArrayList<>(bikes);
    org.springframework.beans.support.PropertyComparator.sort(
        sortedBikes,
        new org.springframework.beans.support.MutableSortDefinition("label", true, true));
    return Collections.unmodifiableList(sortedBikes);
  }
}

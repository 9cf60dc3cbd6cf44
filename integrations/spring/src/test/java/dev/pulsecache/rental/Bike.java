package dev.pulsecache.rental;

import com.fasterxml.jackson.annotation.JsonIgnore;
import jakarta.persistence.Entity;
import jakarta.persistence.EnumType;
import jakarta.persistence.Enumerated;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OrderBy;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import org.hibernate.Hibernate;

@Entity
public class Bike {
  public enum Kind {
    CITY,
    CARGO
  }

  @Id private int id;
  private String label;
  private LocalDate boughtOn;
  private BigDecimal hourlyRate;

  @Enumerated(EnumType.STRING)
  private Kind kind;

  @ManyToOne(fetch = FetchType.LAZY)
  private Station station;

  @OneToMany
  @JoinColumn(name = "bike_id", insertable = false, updatable = false)
  @OrderBy("startedAt DESC")
  private List<Rental> rentals = new ArrayList<>();

  public int getId() {
    return id;
  }

  public String getLabel() {
    return label;
  }

  public LocalDate getBoughtOn() {
    return boughtOn;
  }

  public BigDecimal getHourlyRate() {
    return hourlyRate;
  }

  public Kind getKind() {
    return kind;
  }

  @JsonIgnore
  public Station getStation() {
    return station;
  }

  public List<Rental> getRentals() {
    return rentals;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Bike bike && id == bike.getId();
  }

  @Override
  public int hashCode() {
    return Hibernate.getClass(this).hashCode();
  }
}

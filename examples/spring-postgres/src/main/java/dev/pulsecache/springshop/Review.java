package dev.pulsecache.springshop;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;

@Entity
@Table(name = "reviews")
class Review {
  @Id public int id;
  public int stars;
}

package dev.pulsecache.springshop;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.Table;

@Entity
@Table(name = "brands")
class Brand {
  @Id public int id;
  public String name = "";
}

package dev.pulsecache.springshop;

import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.JoinColumn;
import jakarta.persistence.ManyToOne;
import jakarta.persistence.OneToMany;
import jakarta.persistence.OrderBy;
import jakarta.persistence.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

@Entity
@Table(name = "products")
class Product {
  @Id public int id;
  public String description = "";
  public int cents;

  @ManyToOne(fetch = FetchType.EAGER)
  public @Nullable Brand brand;

  @OneToMany(fetch = FetchType.LAZY)
  @JoinColumn(name = "product_id", updatable = false)
  @OrderBy("id")
  public List<Review> reviews = new ArrayList<>();
}

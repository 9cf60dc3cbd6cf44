package dev.pulsecache.rental;

import com.fasterxml.jackson.annotation.JsonFormat;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import java.util.Date;

@Entity
@SuppressWarnings("JavaUtilDate")
public class Rental {
  @Id private int id;
  private String rider;

  @Column(name = "bike_id")
  private int bikeId;

  /** The constructor reads the clock, and loading the entity overwrites that value. */
  @JsonFormat(pattern = "yyyy-MM-dd")
  private Date startedAt = new Date();

  public String getRider() {
    return rider;
  }

  public int getBikeId() {
    return bikeId;
  }

  public Date getStartedAt() {
    return startedAt;
  }
}

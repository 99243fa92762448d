# Reading each sector twice
